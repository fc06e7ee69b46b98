# T-answers-15: a host that alters its output after signing it is caught by the gateway, and stays in service

**Status: partly fixed.**

**Found by** an independent test of b2b8c582.

**How it showed.** A host that alters its output after signing it is caught by the gateway, and stays in service.

**Cause.** The gateway only closes that pair for itself, and tells nobody.

**No proof is possible.** All that the gateway has seen, it could have made up. So any rule that puts such a host out at every gateway also lets a lying gateway put out an honest one.
No change of messages helps. Whatever they are, a host can send bytes that bear no valid signature, and give the right ones to anyone else who asks. Every third party then sees what it would see if the host were honest and the gateway lied.

**Fix.** The gateway logs a complaint, and for the hour no gateway gives that host work in any seat. Its operator adds no machine. A group's gateways may say so of one host for each four seats of its cap, and of at least one. Beyond that, the gateway that caught it gives it no work for the hour, nor any machine that its operator adds. At first that lasted five minutes, and a new key ended it, so a host could spoil attempts twelve times an hour at each gateway. Now it can once, unless the gateway restarts.

**What failed.** At first it was a quarrel, which took the host off the roster and cost the gateway's group a seat. An independent review showed that the seat is usually empty, and that each removal gives a question a new draw: on paper, one question was offered 34 committees. Nor may a shunned host count as resting, or a gateway could make all complaints of its accomplice void.

**Another option.** To need gateways of two groups frames nobody, but a cheater would work on at every gateway that it had not lied to.

**Tests.** `tests/gateway/test_detections.py`.

**Cost.** A lying gateway can keep that many honest hosts from work for an hour. A shunned host is still drawn, and takes one of a question's three places. Cheaters beyond the quota are not put out everywhere.

`test_every_host_that_is_caught_altering_its_output_is_put_out`, in `tests/bugs/test_open_committees.py`, is expected to fail, and shows what is left.
