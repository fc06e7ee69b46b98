# F16: steps of the guides failed, and a role could read its group's key

**Status: fixed.**

**Found by** an independent review of the federation at 58be72e. It was known before, at least in part.

**How it showed.** An independent review followed the guides, and found the eight faults below.

**Cause.** Each had its own.

**Fix.**

| Fault | Cause | Fix |
|---|---|---|
| A new host or `--tls` never reached `settings.toml` | It was written once | After `apply` with another place, `accept` rewrites those fields and no others |
| A founder could never change its keys | `accept` compared them with the genesis | `--rejoin`: see [F2](bug-f2-the-office-chose-the-registries.md) |
| `leave=` kept the relay | | See [C16](bug-c16-a-url-outlived-its-group.md) |
| An unreadable `--tls` file stopped all roles | The supervisor read it unguarded | Only the roles that need it fail |
| "The server is gone" failed after a restore | The copy's certificates were stale | The runbook has the group accept the latest bundle. It was run again: see below |
| A role could read the group's key through `/proc` | The units' processes shared a user with others outside their mounts | `PrivateUsers=true`. We checked with `unshare` that a user namespace closes that path, and later [under the unit itself](#under-systemd-with-tls) |
| nginx and the relay's `tls` and URL | | See [C4](bug-c4-nginx-as-a-relay.md), and `relays=GROUP=URL` |
| An epoch dated tomorrow lasted until then | Its age was negative | An epoch dated over a minute ahead is due at once |

**Tests.** `bugs/federation/test_upgrading_guide.py`, `registry/test_wrong_clocks.py`, `ops/test_deploy.py::test_no_service_can_reach...`. The runbook's step has none.

**Cost.** None.

**An independent review** followed the founding and upgrading guides on loopback, without TLS: it changed the model and the rules, replaced a registry and a replica, changed a group's keys and withdrew a volunteer.
Two steps failed as written. A rehearsal's volunteers all took one port, and the example published with one signature. Both guides now say what to do.
With the model `small`, four volunteers and an overloaded machine, most asks were refused, at no cost. They were answered again with `tiny`.

**A second independent review** ran `make demo` in a fresh clone, installed the wheel, and followed the guides with it, on loopback and without TLS.
After each remedy the status was clean, and after most of them a question was compared with the reference.

| Followed | Outcome |
|---|---|
| Founding, steps 2 to 6, and every command under "Afterwards" | As written |
| Amending `token_key_after_s` with `page=release`; a new group that replaces a replica, a registry and a judge | As written |
| A replica's data deleted, and its database overwritten | As written |
| "The server is gone", after a restore, from the copy made at founding; the same with a second replica restarted | As written |
| `write-off`, and the replica's return; two replicas lost, and all four steps of a restore | As written. The first answer after the restore took 60 s, which the runbook now allows for |
| An issuer put back from a copy; `revoke`; `withdraw` | As written |
| More `workers` | **Failed.** The file already has that line, and a second one keeps the gateway from starting. The runbook now says to change it |
| `token_key_floor` | **Failed.** The status prints the number with commas, and `propose` refuses those. The runbook now says so |

systemd was not running there. `systemd-analyze verify` objects only that the program is not installed. With the unit's mount over `signing.key`, a user namespace and no capabilities,
all made by `unshare`, a group's four roles served, and the key could not be read directly, through `/proc`, or by unmounting. `status --page` works on a read-only office folder.

Not run: the units themselves, the container, `--tls`, nginx, a new model, release or protocol, `pardon`, `relays=`, an amendment of `token_key_floor`, a missing mirror, a full disk, overload, founding anew after a theft,
and the faults behind the rows from `DatabaseDamaged` to `wait_for_operator`. Those rows' commands are among the ones above.

## Under systemd, with TLS

**A third independent review** gave each server and volunteer a fresh Debian 12 of its own, booted by `systemd-nspawn`, with a DNS name, in a private network.
It installed the wheel as `deploy/` says, made its own certificate authority, and ran every role from the units, with `epoch_s=30`.
After each remedy the status was clean, and a question equalled the reference.

| Followed | Outcome |
|---|---|
| Founding, steps 2 to 6 with `--tls`, and every command under "Afterwards" | As written |
| The three services and the timer's start; a reboot of six machines; `kill -9` of a supervisor; a renewed `--tls` file | As written, but a restarted host said that it would only deal (N-guides-1) |
| Reading the group's key from a role's namespaces: directly, through `/proc`, by unmounting, renaming or linking | Refused. Later invitations **could be read**: [N-guides-2](bug-n-guides-2-later-invitations.md) |
| The image: built, joined, stopped, started again | As written, but on plain Debian with Python in place of the `python` image, and with `--cgroups=disabled` |
| nginx before the relay, with `relays=` | **Failed:** the sole relay's new port cut off a member's card. The guide now keeps the URL, and warns of that. Both ways were run |
| Asking by `ask`, the library, `serve`, and the launcher in Chromium through nginx | The guide did not say that `model` must match, or that a second opinion needs eight people. It does now. No second opinion was answered |
| Amending `model=FILE`, `page=release`, `token_key_after_s` and `token_key_floor`; a new group in place of a replica, registry and judge | As written |
| A replica's data deleted; its database overwritten; its server gone and a second restarted, with `write-off` and a return from the copy; a restore | As written |
| An issuer put back from a copy; `workers`; a mirror that changed the page, and its return; a registry's full disk; `revoke`; `withdraw` | As written |
| Founding anew after a theft | **Failed:** `restore` was refused without `new-ledger`, cover stayed down until a grant, and a member's folder refused the new card. The runbook now has these steps |
| `make demo` and the rest of the README's "Try it", in a fresh clone | As written |

Not run: `MemorySwapMax` and `OOMPolicy`, since the containers had no memory controller; a group in the image; a new protocol, `pardon`, `mirrors=`, a member's new keys, `watch_proxy`, overload, a full ledger;
and the faults behind the rows from "It was lost while another was still copying" to `wait_for_operator`. The suite still starts no unit.
