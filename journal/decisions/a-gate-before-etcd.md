# A gate before etcd

**Status: overturned.** See [the books: the ledger's rules as a function of blocks](the-books.md).

**The problem.** Any client's certificate could read the whole ledger. An independent review gave a relay an issuer's certificate,
and tied 98 of 112 askers to their token and committee. `tests/ledger/test_rights.py` tries every call that a certificate might open.
Without the gate, 16 of its 17 tests failed; the other shows that an issuer can still do its work.

**The wrong guess** was that etcd's own roles would do. We turned them on in etcd 3.4.23, with a user who had only `codes/`:

| That user's call | Result |
|---|---|
| a range over the tokens, alone or in a transaction | denied |
| the same, in a nested transaction | **returned the token's record** |
| the status, with the database's size | allowed |
| compacting the history | allowed |

The second is a published fault (GHSA-rfx7-8w68-q57q), and so is a later one that reads through a put's previous value (GHSA-x35m-3gp4-4fh5).

| Option | Why not, or why |
|---|---|
| etcd's roles, and a newer etcd | not tried: Debian ships 3.4.23, privacy would rest on the patch level, and the status would stay open |
| A second cluster for the tokens | not built: six replicas and two recoveries, and the floor that both draws and tokens check would be in two places |
| Records encrypted under a key of the gateways | not built: an issuer would still see each key appear and change, which is the timing |
| **A gate in the supervisor** | chosen: one table of rights, and only seven calls exist. etcd's own state has no users, so recovery is unchanged |

The gate (9bf0cae, "Put a gate before etcd, which gives each role only the keys that it needs") also closes etcd's page of metrics, which counted writes for any client.
A gateway can no longer list tokens, so it reads the records only of those that it was shown.

**The cost**, in one run each of 25 s on a shared machine, with two clients holding and charging tokens as fast as they could, up to 1,200 a second:

| | Charges a second | Cores: three supervisors | Cores: three etcds |
|---|---|---|---|
| 07cc82e | 1,019 | 0.04 | 3.8 |
| with the gate | 942 | 1.2 | 2.9 |

[The meter](the-meter.md) makes far fewer calls: with it, the three supervisors took 0.22 cores at twice the target.

**What is left.** A client still sees the revision, and the versions of its own keys would tell it as much. So it can count writes, and time them.
A replica and the office see everything. The cure for both is that gateways write only on the batch boundary.
