"""A pilot by the guides' commands, whose volunteers each have a network namespace and a cable.

As root, in a network namespace of its own, from the repository's root:
    python journal/what-a-volunteer-gives/homes.py FOLDER SECONDS [OPTIONS OF found]
Each minute it prints what each cable has carried, beside the volunteer's own count.
"""
import json, os, subprocess, sys, time
from pathlib import Path
sys.path.insert(0, ".")
from tests.support.apart import GROUPS, Apart
from tests.support.network import COMMAND
from tests.support.waiting import wait_until

def sh(command): subprocess.run(command, shell=True, check=True)

root = Path(sys.argv[1]); root.mkdir()
apart = Apart(root)
sh("ip link add lan type bridge; ip link set lan up; ip addr add 192.168.7.254/24 dev lan")
homes = {}

def cable(name, number):
    """Packets are not merged, so each is counted with its headers."""
    home = homes[name] = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    time.sleep(0.3)
    sh(f"ip link add {name} type veth peer name eth0 netns {home.pid}; ip link set {name} master lan up")
    sh(f"nsenter -t {home.pid} -n sh -c 'ip link set lo up; ip link set eth0 up gso_max_segs 1; ip addr add 192.168.7.{number}/24 dev eth0'")

try:
    for number, (group, roles) in enumerate(GROUPS.items(), 1):
        cable(group, number)
        apart.apply(group, roles, f"192.168.7.{number}")
    print(apart.found("--rule=plain_http=1", "--rule=min_operators=4", *sys.argv[3:]), flush=True)
    for group in GROUPS:
        apart.accept(group)
        apart.program = ["nsenter", "-t", str(homes[group].pid), "-n", *COMMAND]
        apart.supervise(group)
    for number, name in enumerate(("ana", "ben", "cy", "di", "eve", "spare1", "spare2"), 101):
        cable(name, number)
    (root / "homes.json").write_text(json.dumps({"lan": os.getpid()} | {n: h.pid for n, h in homes.items()}))
    wait_until(lambda: "ledger" not in apart.status().problems)
    apart.office("grant", "federation/cover", 100000); apart.office("grant", "alder", 100)
    people = list(homes)[-7:-2]
    for name in people:
        apart.program = ["nsenter", "-t", str(homes[name].pid), "-n", *COMMAND]
        apart.join(name)
    end = time.time() + float(sys.argv[2])
    while time.time() < end:
        time.sleep(60)
        lines = (line.replace(":", " ").split() for line in open("/proc/net/dev").readlines()[2:])
        carried = {it[0]: int(it[1]) + int(it[9]) for it in lines}
        own = {name: json.loads((root / name / "usage.json").read_text()) for name in people}
        print(json.dumps([round(time.time()), {n: [carried[n], own[n]["month_bytes"], own[n]["hosted"], own[n]["dealt"], own[n]["earned"]] for n in people}]), flush=True)
finally:
    apart.close()
    for home in homes.values(): home.kill()
