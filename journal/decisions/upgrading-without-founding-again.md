# Upgrading from 0.4.0 without founding again

**Status: holds in part.** See [the upgrade from etcd, and restores on seats](the-upgrade-and-restores-on-seats.md).

## The problem

Tickets change the polls, so 0.5.0 speaks protocol 6, and keeping protocol 5 beside it would have meant keeping the meter. Four things stood between a federation of 0.4.0 and the new release.

| Obstacle | What would have happened |
|---|---|
| `Config.digest()` hashed a fresh encoding, and `Rules` gained three fields | Every root, every roster's signature and the office's bundle would have failed to verify |
| `Model.digest` hashed a fresh encoding too | Nothing yet, but the next change to the file would have renamed every model |
| 0.4.0 refuses to sign for a protocol that it does not speak, and the new commands fetched a roster | Nobody could have signed the amendment |
| A registry passed over a handover that it could not open | The first roster would have begun from the founding's token keys, which in a real federation are none. Every wallet would have been void, with no line in any log |

## The configuration's bytes

**Chosen: a field is only ever appended, and is left out of the stored bytes while it holds its default.** `config.store` does that in ten lines. A configuration of 0.4.0 then has one encoding, the one that 0.4.0 wrote, and the digest is the hash of it.

| Option | Why not |
|---|---|
| Keep the bytes that were read inside the object, and hash those | They are lost wherever a configuration travels inside another message, and six do: the card, the invitation, the bundle, the amendment, a replica's list and the client's hand-over. Each would need a raw field, and one that was missed would fail only in a later release. Two equal configurations could also have two digests, under caches that go by equality |
| A map of names in place of the array | It still needs a second reader for the old array, in both languages |
| A frozen copy of `Config`, converted on reading | The converted object has other bytes, so it needs the first option as well |

None of those was built. The choice has a second gain: a later release that adds a rule writes the same bytes as this one until the groups use that rule, and only then does this release stop and name the one to install.
Its cost is that an added field's default can never change, and that no field can be removed. A test pins the defaults, and vectors that 0.4.0 wrote pin the bytes.

A model is a file, so there the first option is the simple one: `parse` keeps the bytes, and the digest is their SHA-256.

## Who starts under the old configuration

Volunteers and members are many, and nobody can bring them a file. So protocol 5's configuration stays readable as a place from which to follow the chain, and a roster under it is refused.

Servers could have done the same, but the registries pass an amendment on through the ledger, so the replicas would have had to run before anything was signed. The new code would then have written to their disks while going back was still an option.
So a server's role refuses to start under protocol 5, and each group publishes the upgrade into its own folder.

We first meant `blindpair run` to refuse as well. That would have shut out every later group for good, since a newcomer starts from the bundle's genesis, which stays of protocol 5. The service now starts, runs no role, and follows the chain.

## The token keys

The frozen reader checks an old roster against the root in its own chain, which is JSON and names the registries, and returns only the token keys. The registry writes them to the file from which its keys begin.
Putting the old roster in the directory would have been shorter, but the registry would then have taken its seat under protocol 5.

A handover that cannot be read is logged. If none can, and more registries have left one than could be lying, no roster is signed. Waiting on a single unreadable one would have let one liar stop a restored federation.

## A local network's ports

A stopped network's ports are free for any program to take, and its configuration is signed with some of them. We first took back all of them, about 85 with six volunteers. On a machine where many test networks were starting, that failed twice in a row.
With only the public half it still failed once in three runs. Now it needs only the 20 or 28 that the configuration names, and waits a minute for those. Any other node moves if it must.
No design removes the rest, short of a process that holds the ports while the network is down.

Killing `up` as it grew the ledger showed that the fifth replica's folder had no configuration yet, so the next start failed. The test now does that.

## Growth and the gateways

Each group's service restarted every client of the ledger when the list of replicas changed. A gateway that drains refuses askers for up to 95 s, and groups take turns of only 15 s, so adding a seat could have closed all gateways at once.
Any three of five replicas include one that is up whenever the ledger works. So a gateway or an issuer now restarts only when one of the first three changes.

## Times

`blindpair up --dir D --detach` on seven cores, with 8 volunteers, three runs each, in seconds. The other cores of the machine were overloaded.

| New, by 0.4.0 | New, with five replicas | Stopped by `down` | Made by 0.4.0: three amendments, and two joins |
|---|---|---|---|
| 10.0, 10.2, 10.8 | 10.3, 9.2, 9.0 | 6.4, 7.0, 6.2 | 21.0, 23.3, and one that failed for a port, as above |

## The test

It builds the real 0.4.0 from the history with `git archive` and `pip`. A committed archive would also work in a copy with no history, but would put 600 KB of opaque, executable data among the tests of a security project.
Such a copy skips these tests and says why, and the vectors still run there.

`blindpair bench upgrade` stays. It amends a running federation in every other way, and restarts each node, which groups still do within one protocol.
