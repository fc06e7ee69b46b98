"""A gateway restarts after its clock was set back, and its sealing key's life begins again.

With epochs of 3 s a key is replaced within 36 s. In the control the clock is left alone.
"""

import time

from reboots import CONTROL, main, reboot, say, until

from blindpair.protocol.config import Role


def case(net):
    def keys():
        return {it.group: it.sealing_key for it in net.listing().machines if it.role is Role.GATEWAY}

    first = until(lambda: keys().get("larch"), 60, "the gateway")
    before = until(lambda: len(it := keys()) == 2 and it["larch"] != first and it, 60, "a new key")
    for step in (1, 2, 3):
        net.set_clocks(0 if CONTROL else -40 * step, "larch")
        reboot(net, "larch", "hazel", loses_memory=False, role="gateway")
        time.sleep(18)
    after = until(lambda: len(it := keys()) == 2 and it, 5, "both gateways")
    say("listed under the same key after 54 s:", same := [name for name in after if after[name] == before[name]])
    return bool(same)


if __name__ == "__main__":
    main(lambda net: net.found(rules=["epoch_s=3"]) or case(net))
