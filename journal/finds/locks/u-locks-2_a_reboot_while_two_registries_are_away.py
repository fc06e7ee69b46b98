"""Two of four registries are off, and the roster is good. Both gateways reboot, and nobody can ask.

In the control they only restart, and so keep their sealing keys.
"""

import time

from reboots import CONTROL, main, reboot, say


def play(net, is_control=CONTROL):
    net.power_off("alder", "birch")
    net.await_service()
    for name in net.having("gateway"):  # One has a replica beside it, which the ledger now needs.
        reboot(net, name, loses_memory=not is_control, role="gateway")
    time.sleep(12)
    done = net.ask("probe", f"May he change lock {time.time()}?")
    say("exit", done.returncode, done.stderr[-150:].strip(), f"The roster has {net.listing().expires_at_s - time.time():.0f} s left.")
    net.start("alder", "birch")
    net.await_service()
    say("with the registries back, it answers")
    return bool(done.returncode)


if __name__ == "__main__":
    main(lambda net: net.found() or play(net))
