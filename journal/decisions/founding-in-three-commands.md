# Founding in three commands

**Status: holds in part.** See [ten lending groups, or a pilot](ten-groups-or-a-pilot.md), and [the switch: the product on seven seats](the-switch.md).

**The problem.** A trial as a new user took 38 commands and 14 files for five groups (an earlier count, at 07cc82e). Most of the commands
started one role each, and every later change, even a new token key, meant a new sealed file for each group.

Founding has since come to need six judges, so the smallest federation has eight groups. For those, up to the first invitation:

| | Commands | Distinct files carried | Processes to keep running |
|---|---|---|---|
| Before, counted by hand from the guide at 6005435 | 36: 8 applications, 1 founding, 8 acceptances, 19 roles | 16 | 19 |
| After, counted by `tests/ops/test_apart.py`, which runs the guide's own lines | 25: three for each group, and one for the office | 9 | 8 |

The work is in 9c60298, "Found in three commands and one exchange, supervise a group's roles, and rotate token keys unattended".

## One public file

The office's answer had to be sealed for each group only because it held two secrets: the token key, and cover's code.
Issuers now [make the token key themselves](rotating-token-keys.md), and a cover node applies with the hash of a code that it made.
What remains is public, so all groups get one bundle. Its fingerprint now covers everything, including the ledger's addresses, and each
group checks that its own application is in it unchanged.

| Option | Why not |
|---|---|
| The office runs a server, and groups call it | Saves the two files, but adds an open port on a laptop and a protocol to attack. The fingerprint must be compared by voice anyway |
| `run` accepts the bundle too, for two commands | Nobody would stop to read the groups and the fingerprint |
| The bundle carries the configuration in force | A later group would then take the office's word for it. The bundle always holds the genesis, and each supervisor checks the chain of amendments from there |

## One service

`blindpair run` starts a child for each role that the configuration in force gives to the group. It restarts a child that exits, or whose
settings or certificates change. systemd templates could do the restarting, but not follow an amendment, and not in a container.

The price is isolation. Each role had a unit that could see its own folder alone. Now the roles of one group can read each other's keys.
They are all on one side, and the unit still hides the group's own key. When an amendment moves a ledger replica, groups restart in turn, 15 s apart.

A role used to make its keys when it first ran. The outside check restored a gateway from the copy made at founding, and it came back with an
OHTTP key that no roster listed. `accept` now makes every key.

## A status that is true

It said "Everything is working" with no cover, because it never looked, and it believed the roster, which keeps a dead service for a minute.
It now calls every service, and whatever it cannot check is a problem. Cover is on no roster, so we weighed three signs of it:

| Sign | Result |
|---|---|
| The batch size that gateways announce | At the default floor of 0.25 it is 0, with cover or without |
| Gateways' counts of answers | People's questions would hide the loss of cover, and with it of the canaries |
| **The time of cover's last draw of tokens, noted by issuers** | Kept. Silence for three draws' time, 288 s by default, is a problem |

Only cover's draws are timed in the ledger. No member's are.

## A rehearsal from the wheel

We founded the guide's eight groups and four volunteers from the wheel at 45e6e2c, with no compiler on the path, each in its own network namespace. One run:

| Check | Result |
|---|---|
| Cover with no credit; then frozen | The status exited with 1 at once; and 230 s after the freeze |
| A group's disk filled | The log, the status and `group invite` each said so in words. Its judge was killed, and started again |
| A volunteer's count of its data, against its interface's IP bytes | 96.8 MB against 94.7, with packets of 1,500 bytes |
| A supervisor's resident memory | 106 MB |

The estimate that a volunteer is shown surprised us: with only four volunteers, the default cover costs each about 4,900 GB a month. The guide had given
only the 70 GB of a federation of 2,500. The program now works it out from the roster, and that is why it has a cap.
