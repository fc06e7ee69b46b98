# K(e): the standby gateway took no load

**Status: fixed.**

**Found by** someone whom the record does not name. It was already known at 58be72e, where an independent review of the gateway reproduced it.

**Showed.** Of 100 clients of a dead gateway, none went to the standby. They all added to the other open gateways' load.

**Cause.** A session that left a gateway tried the open ones first (`client/session.py`).

**Fix.** In both clients, a session that leaves an open gateway first probes the one that will open in its place. A dead gateway's clients arrive together, so batches keep their size.
A session that was told of a quiet day still prefers the open ones, since it needs company more than they need relief.

**Tests.** `test_the_clients_of_a_dead_gateway_go_to_the_one_that_stands_by`, and `test_only_on_a_busy_day_do_a_lost_gateways_clients_go_to_the_standby`, which the page has too.

**Cost.** A client that alone is driven off its gateway is alone at the standby, as it always was where one gateway is open. That helps only someone who also sees its relay's traffic, and a gateway with that view can mark a client anyway.

**An independent review** read it in both clients. One relay cannot drive a client to the standby, since probes go by the next relay. Relays that could do so together could already fail the open gateways' probes in turn. It ran no new attack.
