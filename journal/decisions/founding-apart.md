# Founding on separate machines, and restoring the ledger

**Status: holds in part.** See [founding in three commands](founding-in-three-commands.md).

## Where keys are made

The local network makes every key in one folder. Used for real, that would let the founder sign as
every registry and invite every volunteer: one machine trusted with privacy.

| Option | Why not, or why |
|---|---|
| The founder makes all folders, and promises to delete them | Nobody can check the promise |
| A live ceremony over the network | Every group online at once, and a new protocol to attack |
| **Two files for each group, and one fingerprint read aloud** | Works by email. The same file carries every later change |

The token key is the exception: every issuer needs the same one, so the office makes it and seals it
to them. Holding it lets one make credit, which the office can do anyway, and link nobody.

A new token key or page could have reached the registries through the ledger, with no files. Then
the office alone could swap the page for one that leaks. So the registries' groups must accept each
change, and `accept` builds the page itself and compares hashes. Members' codes do go through the
ledger, since a revocation must not wait for people. Issuers copy the whole list by the clock: looking
one up would tell the content side who is drawing.

## Restoring

A token spent after the backup looks new to the restored ledger.

| Option | Why not, or why |
|---|---|
| Restore etcd's snapshot | Every token spent since buys a second answer |
| Restore, then retire the token keys | Between the replicas' start and the restore, the ledger is empty, and a running gateway takes any old token |
| Ask operators to stop their gateways first | One who forgets breaks the promise |
| **A new certificate authority, with no certificate for gateways until the floor is raised** | Costs a second round of files, and every unspent token |

The new floor is the Unix time, not the last key's number plus one, because the office's own folder
may be an old copy that has forgotten a key. A backup therefore needs no token's record at all.

## Reinstating

Inviting the operator under a new name needs no code, but their spared machines and their new one
would count as two operators, and could be both hosts of a question. A pardon in the publication keeps
the name, and needs most registries. The convicted key stays out, so it never needs a second verdict.

## The status page was wrong at first

Each class of answer times was rounded down to tens on its own. After a run whose slowest answer took
39 s, the page said that 99 in 100 took at most 10 s: the slow classes each held under ten. Counts are
now summed before rounding, and a percentile is shown only when its tail outweighs the rounding.

## Tried

The founding guide was followed from a fresh clone in 11 network namespaces, with TLS, and so were the
runbook's lost server, write-off, urgent rotation and founding anew. The systemd units pass `systemd-analyze verify`,
but have not been run.
