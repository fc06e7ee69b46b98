# U-gates-1: a restarted gateway's wait begins again at each loss of its ledger

**Status: fixed.**

**Found by** [an independent test](../runs/finds-gates.md) of [N-pace-9's fix](bug-n-pace-9-newcomers-fill-a-restarted-gateway.md). No release had it.

**How it showed.** A gateway's line to the ledger was out for 5 s of every 10, while 20 people asked. After a restart it accepted 17 asks in 48 s, four at a time, and 13 were refused for free. Without the restart it accepted 83, and none was refused. It showed after two restarts of three.

**Cause.** Its 10 s must pass in one piece, since `Core._weigh_load` sets them anew whenever it cannot serve.

**Fix.** It counts the time in which it can serve, in however many pieces. The wait itself stays, though answers now outlive their gateway: if the volunteers lose power too, they come back looking idle, and newcomers would take the retries' time.

**Test.** `test_a_restarted_gateway_stops_waiting_though_its_ledger_comes_and_goes`, in `tests/gateway/test_surge.py`, fails without the fix.
