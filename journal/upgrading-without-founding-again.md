# Upgrading from 0.4.0 without founding again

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

## The test

It builds the real 0.4.0 from the history with `git archive` and `pip`. A committed archive would also work in a copy with no history, but would put 600 KB of opaque, executable data among the tests of a security project.
Such a copy skips these tests and says why, and the vectors still run there.

`blindpair bench upgrade` stays. It amends a running federation in every other way, and restarts each node, which groups still do within one protocol.
