# Envelopes, stamps and sealed tokens

**Status: holds.**

The options here were weighed on paper. Only the sizes were measured.

## No envelope runs twice

A second run would use the same masks and tape against a partner who can now choose its openings. A gateway keeps
every envelope, and can wait for a restart.

| Option | Why not |
|---|---|
| A list of used manifests on disk | An old copy of the disk keeps the sealing key and loses the list. It also costs a sync for each request |
| A new sealing key at each start | The roster lists the key, so a restarted machine would be useless until the next epoch |
| A time in the manifest, refused if before the start | Rests on clocks that agree and never step back, and a client's clock is a fingerprint |
| **A stamp**: 8 random bytes from the lease, in the manifest | Chosen. 40 bytes a question |

The stamp and its list of manifests live and die together, in memory. It is free because the client must wait for the
gateway's offer anyway.

## One masked input

Two copies of the longest input, 3,133 bytes each, would set the size of every beat. It is encrypted once, under a key in both
hosts' envelopes: a question is 2,487 bytes for 600 + 300 tokens, and 4,078 at most.

A bare hash of the masked input in the manifest would be a leak: a dealer knows the masks, so it could test guesses at
the prompt. The hash covers the hosts' key too.

## Tokens

| Option | Bytes a token, both hosts | Trouble |
|---|---|---|
| An AEAD message for each batch | 2, and about 40 a batch | The gateway cannot cut one to fit a beat |
| A stream cipher, and one tag over the whole answer so far | 2, and 32 a reply | It can be cut only where a host made a tag |
| **A pad byte and a 5-byte tag for each token** | 12 | Chosen: the gateway slices two arrays anywhere |

We first meant to export each host's key from its HPKE context. Then only the client could tell a judge the key, and
could lie about it. Derived from the seed and the input key, to which the manifest commits, it is known to the client,
that host and that host's judge, so a wrong output convicts like any other lie.
