# K(e): the standby gateway takes no load

**Showed.** Of 100 clients of a dead gateway, none went to the standby. They all added to the other open gateways' load.

**Cause.** A session that leaves a gateway tries the open ones first (`client/session.py`).

**Test.** `test_the_clients_of_a_dead_gateway_go_to_the_one_that_stands_by`, in `tests/bugs/gateway/test_request.py`.

**Open.** Not reached. Suggested: a placed session that leaves an open gateway probes the first standby first, in both clients.
