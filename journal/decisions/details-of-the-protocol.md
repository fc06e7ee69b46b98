# Reasons and limits that the manual leaves out

**Status: holds.**

**Problem.** The protocol's pages and the threat model had 26,200 words, and mixed each rule with its corner cases. A newcomer could not tell which was which.

**Decision.** [The manual](../../docs/DESIGN.md) has the rules, and the modules and test vectors have the byte layouts. This entry keeps the reasons and limits that neither states, as they stood at protocol 8. The earlier pages are whole in `docs/` at f22a852b.

**What failed.** At first all the cut text was moved here, which made a second manual of 18,500 words that no test held to the source.

It uses the source's words: seat, rest, quarrel, draw, lot, fold and veil. [The glossary](../../docs/DESIGN.md#glossary) translates them. Here "token" alone is often a credit token, and "member" a committee member.

## The client

- Unless two groups' relays served the client's epoch within the last period, it begins no question until its gateway has shown that it knows no later one. An old epoch's number would mark the question.
- A default data cap is stated double in a heartbeat, since cover takes only half.
- An issuer has neither the RFC's directory nor its endpoint, since a standard client's nonce is random, and its token would buy nothing.
- No question starts under a token key in its last day, so that the answer has time for its retries.
- The page sends a poll with no `Content-Type`, so that a browser makes no CORS preflight.
- A question that is under way keeps its model, but picks committees from the newest roster. Gateways, members and judges accept the model of any epoch that they still keep.
- Padding goes by a prompt's UTF-8 bytes, so that nobody learns how well its words pack. A retry pads nothing again: after 70 tokens, lengths of 640 and 300 become 710 and 230.

## Polls

- A session ends at a multiple of 15 s, after 45 s for its last question's acceptance and 90 s for the answer. An early one on a quiet day stays up to 270 s longer.
- A gateway says `no-pairs` if it has heard under half of the working pairs in 6 s. One that has heard all four members of under 60% of committees says so too, but only for 8 s of every 12, so that clients can still come to it if it is the best that is left.
- A gateway that is told to stop says `no-pairs` too, and accepts nothing more. It serves those who stay until 7 s after their last fetch, for 90 s at most.
- A ticket goes to the ledger again only while its booking lasts, and a charge not in its last 7 s. So an outage charges nobody who has left.
- A refusal may bring a newer version of the roster, which the client verifies and uses for that question alone. To fetch it from a relay would mark the asker.
- A gateway holds a silence against members only if it started all four, and none has moved. A token has eight claims at a gateway in two minutes.
- A gateway sees from the fragments how long a prompt is, or at least that it is long, even if it refuses the question. The client never sends the cipher's tag before the offer.
- A try lasts ten minutes at most. An answer of up to `min(300, 2700 / exchanges_per_token)` tokens is never split.

| Prompt, with 300 tokens | up to 1,024 bytes | 2,048 | 4,096 | 6,144 |
|---|---|---|---|---|
| Polls until it is submitted, the first time | 2 | 3 | 4 | 5 |

### Overload and admission

- Each time that a gateway refuses, a relay halves for up to 5 s the share of any address with over 128 polls under way there.
- Behind nginx all callers are one address, and only nginx's limit of connections tells them apart.
- A connection has one request at a time. One that pipelines, asks for an upgrade or closes its sending half gets no reply, and no server sends `100 Continue`.
- One address may hold 4,096 of an HTTP port's 32,768 connections. Requests and replies under way may take 128 MB in all, and beyond that whoever holds most is cut off.
- While a retry finds no room, that gateway's newcomers must leave it the memory: at up to twelve members, and for 180 s in all for one token.
- After a mass loss a gateway paces the restarts at each volunteer, so that they do not stall each other. Newcomers wait behind them, and for 4 s after a gateway that was asked for a retry can serve again. In its first 10 s of serving, a restarted gateway takes newcomers only while it has fewer than four attempts.
- A gateway remembers the records of the last 20,000 tokens that the ledger refused. It forgets them when it misses the ledger for 3 s, since that may be a restore.

## The engine

### Gates

Older models and `small` have a *flat* sampler, by inverse CDF. Its *wide* words have 37 readable bits and only 20 to spare, so they carry two MACs.

- **Rounding and comparison** subtract `r` from `c` one digit, of a few bits, at a time. With a secret random bit `f_i` for each digit, the hosts share this table of masked borrows:

      table_i[g][v] = (v < r_i + (g xor f_(i-1))) xor f_i

Each entry is a *shared bit*: a 128-bit label at each host, the two being equal for 0, and differing by a secret global offset for 1. The borrows form a branching program. Each digit has two states, for the masked borrow coming in, and each state has one edge for each borrow going out.
A host computes its share of the result for both values of the last borrow, and garbles the program in one message. Its partner can follow only the true path, and so reads only the true result.

### A token

An output token takes six exchanges. The first layer's attention reaches the stream one position late, so its openings are made a token ahead, in the same frames.

| Exchange | It opens, for this token | And for the next |
|---|---|---|
| 1 | the second layer's scores, and GELU's borrows | the first layer's weighted sums, and the sums of their weights |
| 2 | attention's weights | the reciprocals |
| 3 | attention's output, with the MLP's | the first layer's attention |
| 4 | the final DyT, and a variate for each level of the tree | that attention's DyT |
| 5 | the turn at each of the tree's 95 forks | |
| 6 | the token's one-hot vector | |

- **The second layer** reads `DyT(token) + DyT(attention)`. The first term is a table, so its query is open as soon as the token is. Keys, values and GELU's inputs are linear in the query, so a host opens and keeps nothing else. Each further layer takes four exchanges.
- **A variate** is the sum of three small tables' entries. Each is looked up by its own byte of the client's secret key, plus a mix of that token's three secret bytes and of the stream's sum. It is opened under a fresh pad of the logit's full width, and loading refuses a model in which logit plus variate could wrap.
- **The prompt** is kept as running sums of one-hot vectors, one for each of the first layer's 32 strides. Only the last 65 sums are opened. An altered share of an earlier token is in one of those, and fails its MAC.

### Frames and generators

A frame that has only words is *bare*: an 8-byte mark, and then the words. Any other is a message that also has the checks' notes, a signature, offers of chunks and dropped requests.
Both hosts know how long the words and each note must be, and a frame of any other length ends the link before the kernel sees it. So a bare frame cannot skip a round of a check.

Two generators run side by side, with one matrix. A hybrid argument reduces that to one, at the cost of one bit. An answer has about 20 instances of LPN, or 44 with `tiny-0.6`.
Our estimates follow the notes of the emp-ot library and the authors' estimators, and published costs have been falling for years.

A host that gets a false coin in a check goes on, but commits to `H("false coin", blinder, seed, step)`, which its partner cannot compute. So the check ends in a conflict.

### The claim

The ideal functionality takes the client's prompt and variates. For each step it asks the adversary whether to continue, and then gives the client the tokens that `blindpair/model/reference.py` gives, or aborts.
These are the steps of [the argument](../../docs/protocol/engine.md#the-claim) that the engine realises it.

### A corrupt host learns nothing

Let host B be corrupt. We replace its view with noise, one part at a time.

1. **Preprocessing.** Each DPF correction is masked by the hash of a label that differs from one of B's by the offset, and no such label is hashed twice under one tweak. The correction of a mask's shares is hidden by the other host's seed. The secret and the noise then appear only in
   the dealer's bits, which are random by LPN. The noise affects no opening and no check, so we do not need Ferret's leaky variant of LPN.
2. **Plain openings.** Host A adds a fresh pad to each word.
3. **Garbled openings.** B has the label of exactly one edge out of each state, so from any state it can walk to just one of the two results. The walk from the start leads to the true one.
   The states that lead to the other result are never joined to the start, so their pads stay hidden. The edges form no cycle that B could test, and no pad has redundancy.
   So B reads one result, under a fresh pad, and borrows that are under fresh random bits.
4. **The check.** A's coin is random, and its sums are padded.

None of this needs B to be honest, because each pad is added after whatever a lie did to A's shares.

### A liar learns nothing before the check

After a lie in a lot's first row, A computes on wrong values for up to 17 more rows, and for up to seven of the next lot. Privacy therefore cannot rest on the check, and does not.

Imagine a *shadow* of B: an honest host with B's seed and preprocessing, which is told every word and masked borrow **as A saw it**. We claim that B can run the shadow, given only some random bits. Take each opening in turn.

| What B sent | What A saw | How the shadow learns it |
|---|---|---|
| A plain word, true or false | its own padded share, plus that word | B has both |
| A garbling that keeps A on the true path | the same, for the true version | B has the labels of that path |
| A garbling that sends A along a false edge | the same for either version, but with B's word and all later borrows XORed with that edge's pad | We tell it. That pad hashes a label that B lacks, so what A saw is uniformly random |

The last row is the dangerous one. A may go on with the *other* version, under the same pad as the version that B read, and the difference between the two would show the secret.
But what A saw has the false edge's pad over it as well. A uses that pad nowhere else, since its own garbling has other tweaks. So B could be given those words outright.

By induction, A's next frame is one that parts 2 and 3 above cover:

- A's shares may now be any function of the secrets, but each word leaves under a pad that is fresh for its row. No pad is chosen by an opened value.
- Wrong opened values choose other entries of the borrow tables. The shadow knows which. A still garbles one entry of each table, once, so B has one edge out of each state, and each borrow has its own random bit.
- A DPF is expanded whole and then rotated, and nothing of it is sent but padded shares.
- Keys and values have masks that are linear in their query's. A product sends nothing, and each opening after it has its own pad.
- Each row has its own tables, DPFs, pads and hash key. Rows share only the offset, the MAC keys, and the shares that attention keeps. No MAC is sent before the check.
- A cannot tell that it was lied to. So it sends frames of the same lengths, after the same work.

No part of that counts rows, so it holds for a lot of any length. A's output tokens are also wrong now, and may depend on the secrets in any way. They never leave, and neither do the true ones of the lot's earlier rows.

Only A's digest remains, which B sees after it has committed to its own. If B sent A along a false edge **in any row**, the digest hashes a label that B lacks, so it is random and the check fails.
Otherwise A and the shadow hold correct MACs on all that they computed, right or wrong. Each error is then just what B sent less what the shadow would have sent, which B knows.
So the digest is a function of B's view, its own errors and the MAC keys. B may search it for the keys, and so A sends only zeros for a request once its check has failed.
If the check ends by letter, one more frame may follow the digest. Its words are padded like any others, and no token follows it.

B also knows, from the shadow, whether an altered word was read and whether an edge was false. So there is no selective failure: an abort says nothing of the input.
Nor can B make a second lie that undoes the first if some guess is right, since each opening's error is checked by itself.

### A corrupt host cannot alter the output

A sends its coin only once it has B's last word of the step's last row, and B's own coin is fixed. So all the errors are fixed before B knows the subsets.
Take one error whose readable bits are not zero, and fix every other word's place in a subset. At most one of the two choices for that word leaves the sum's readable bits zero.
So all 41 sums are zero there with probability at most 2^-41, however many rows and lies the step has.
Otherwise B must commit to a non-zero error times the MAC key, so it must guess 41 bits of that key. For a wide word it must guess 21 bits of each of two keys.
The total is 2^-40, with no slack. It holds for a whole attempt, since the first step with a false word either passes or ends it.
B can test bits of a key by lying in the upper bits, but each test halves its chance of surviving.
A commitment names its side, attempt and step, so it cannot be echoed.

### An honest host is never convicted

If two statements describe the same exchanges and open to different digests, then one does not replay, unless both dealers lied.

A replay runs a lot's rows in turn, on the words that the host received, false paths included. With each token a host also signs a salted BLAKE2b hash of each half of each exchange that led to it, in the order sent.
So when a canary shows that a forgery passed the check, the first exchange that differs names the forger, and its partner is not blamed for the rows that followed.

### What is tested

- The shadow is an argument on paper. Tests lie in a lot's first, middle and last rows: the liar's view passes as noise, and a forger that is given the MAC keys foretells the honest digest.
- Constant time is tested on the C alone. The Python around it has only been read. A review found one lookup at a secret address there, which is now fixed.

## Disputes

- A host that has restarted in an epoch cannot know whether a check failed for it, and so denies nothing.
- A group's gateways may have one host shunned for each four seats of its cap, and at least one. Beyond that, only the gateway that caught it keeps it from work for the hour, with any new machine of its operator's.
- A client's word counts for nothing. The manifest commits to the images from which each host's tags are keyed, so every reader checks a wrong tag for itself.
- If a verdict could save the attempts of a resting machine, a gateway waits up to 12 s for one. The roster waits 20 s, and never again for a machine that it has left out. A host repeats a void complaint for three minutes.
- A resting machine keeps its place in its group's cap and its invitation, even if it leaves, and its operator may add no other. Only a machine with a seat in one of the last two draws can start a quarrel. So changing keys gains nothing.
- A dealer that cannot dial its open host reports that as a stall, of at most two hosts. A host behind a router links only once it has its envelope, so it is never reported. It has the registries *summon* an absent dealer, which then links without an envelope, or has stalled. No stall is reported on a forwarded link.
- A host that awaits an opening does not complain of a machine that the registries no longer hear, since they will remove that one.
- Readers of the log disagree if a host tells each registry another complaint at once. Each keeps its first, and then only that host is left off the roster.
- After a start, a gateway gives no work until two registries have told their logs. A registry votes once two others have, or after 30 s.
- An entry of the log takes up to 20 kB for a wrong tag, and otherwise under 1 kB.
- An epoch's committees may work until a listing is dated ten minutes after its end, which is as long as a question keeps them. Its roster is kept for two deadlines more, so a lie in its last attempt can still be reported.

### Proof and hearings

- An evicted host would pay nothing more for a view. So no conflict of its pair is passed on, and its side is told of none.
- Both dealers keep an attempt until 30 s after its deadline. A host keeps it 30 s longer, and its messages too if it has room.
- A panel's first judge hears the case, and if it convicts, names a colleague to second it. Members take two such names from each of the first two judges, and none from outside the panel.
- A federation needs up to four judges more than nine if the judges' groups also invite volunteers.
- A hearing breaks off after 30 s of silence, or ten minutes in all. A judge holds 16 at once, and three for any one group. Groups take turns at its processor, and those whose charges have lately failed wait longest.
- When there is no room, a hearing of over 10 s gives way to a case whose bringer has no worse a record, and counts as failed. Members bring such a case again, for up to 13 minutes.
- A verdict spares only those of its operator's keys that both judges have seen on a roster.
- By default there is a canary every 6 s at each open gateway, and one for every 64 questions in a large batch. There are none while a gateway is half full.
- A client can also expose an answer that was right. So a gateway keeps each case for four minutes, until each of its judges has had time for it.
- To frame an honest host by a canary takes a second preimage, at about 2^92 hashes, while the attempt's nonces last.

### Who detects what

These are all the places where a volunteer's lie is noticed. The last column names the lab's `Trick`.

| Who | Notices | Then | Trick |
|---|---|---|---|
| A host | a failed MAC check, with both results signed | four rest, and a verdict follows | `opening`, `check` |
| | a frame that is malformed, or is not what its partner signed | both rest | `unsigned` |
| | a commitment that is opened falsely, or not at all | both rest | `unopened`, `withheld` |
| | preprocessing that its dealer did not sign | both rest | `unsigned-preprocessing` |
| | dealers' digests that differ | both dealers rest, and a verdict follows | `preprocessing` |
| | a false word that its check failed | its denial frees the dealers, and both hosts rest | `accusation` |
| A gateway | that the hosts signed different output | both rest, and a verdict follows | `output` |
| | output that is unsigned or out of place | the host is shunned | `altered-output` |
| A device | a wrong tag | the host rests, and a verdict follows | `wrong-tag` |
| A cover node | a token that is not the replay's | a verdict | `Colluder` |
| A person's device | the same | **only its question avoids that committee** (T-record-6) | `Colluder` |
| A gateway or a dealer | silence, or a message that it cannot read | it counts as work given up, which that gateway remembers for up to five minutes | `desertion` |

## The federation

- A group may run each of its roles on up to four machines, and a registry hears at most 1,024 of its volunteers. The invitations of a group on the identity side count for nothing.
- A sealing key is erased 18 minutes after the first listing without it, by when that epoch's committees and disputes are over. So it lives for at most 85 minutes, or 100 if the registries stop.
- A registry dials no private address for a machine that calls from a public one. A router that changes ports, or refuses strangers aloud, leaves a volunteer closed.
- A punchable volunteer keeps one registry's punched links alive, so that its router keeps the ports. If its punches fail with three partners in a row, it stays closed for an hour.
- If no version of a listing is signed in time, each registry also signs version 0, which has no removals, so that the draw stands.

### Pairing

- A region with fewer than `region_floor` operators, or half of `min_groups` groups, joins the largest.
- Rests take seats from a group's cap, and so does each machine that had a seat in the last listing and is absent. Newcomers get the seats that are left.
- Hosts deal too, unless the others are twice as many, and have open machines of four groups.
- Volunteers of a judge's group get no seat unless ten groups' judges are listed. Silent judges stay listed while there would otherwise be fewer than six, or than ten where they lend. A judge cannot withdraw, and a group has one listed if enough registries hear any of its judges.
- A draw that is shortened by wear still lasts 90 s. In a registry's first minute, or two among 10,000, newcomers bring a new draw once they are 1 in 200.
- A renewal seats no newcomer. If a quarter of the pairs are broken, a host that has lost its partner is paired again, once, unless it has been away itself. Of the machines that were drawn only to deal, just one may join those.
- A hidden host also needs some machine of a third group that can reach it. With only four lending groups, hidden machines host only if no two open ones could. Closed hosts do not count towards the groups that a roster needs among its hosts.
- Each host that some dealer cannot reach gets a forwarder and two spares, while there is room. They are open volunteers of neither host's group, which lend at least half of the median capacity. The first that is still in service counts.

### Token keys and launchers

- An early election, which `token_key_after_s` brings, retires no key. A token that was charged keeps its later tickets, so the roster lists the last three retired keys.
- Bits 1 to 32 of a key's modulus are its number. Issuers and registries check them, so a retired key, whose spent tokens are forgotten, can never be elected again.
- A withdrawn page can be replayed for 15 minutes, plus however far the device's clock is behind.
- A launcher tries its mirrors in an order that follows from the path of its file, so each copy keeps to one mirror while that works.
- A mirror serves the launchers of its own release and of earlier ones. So mirrors must be upgraded before a new release's bookmarks are handed out.
- Chromium lets a bookmark call only public addresses, so use the file there for a local network.

## The ledger

- Eight or nine seats bear no more faults than seven. A bad disk counts as a fault until three blocks after its seat has caught up.
- A *watch* asks the seats to speak when some keys change. It is only a hint, so three alike are enough.
- A seat that loses its `signing.key` needs an amendment.
- A gateway that loses its role may still write the tickets that it has in hand, for twice the deadline.
- A record of a release before protocol 8 keeps its pay, of 2,046 tokens at most. One of 0.4.0 counts as spent, and unless it shows that the whole answer was sent, its fold *cancels* the charge.
- A fold pays only machines that a roster has seated, unless the charge came before the first such roster's end. Each of those keeps a key in the ledger for good.
- The books revoke no short code that has no row, since it may be a new cover node's. After a restore, an issuer keeps only the revocations that the office signed, and the unsigned ones that it held under 0.6.0 or earlier.

### Unspent credit

If `U` of the groups' `D` draws under a key are uncharged, a group that drew `d`, after others that drew `b`, gets `floor(U(b+d)/D) - floor(Ub/D)`.
So the total is exact, each part is within one credit of its proportion, and a further draw never lowers what a group pays. If the charges exceed the draws, nothing returns, and the difference is `unpaid`. The audit checks that

```text
granted + unpaid = balances + charged + what is drawn and uncharged under the keys not yet folded
```

Only an issuer that mints, or a restore that lacks some draws, makes `unpaid` more than 0.
What an earlier release has folded returns with the next key. If that ledger was ever restored, it waits for the next three, since a backup of 0.5.0 counts tokens that are still good.

### Restores

- Of several salvages, the furthest counts. The others add their grants, codes and notices, and also their draws and records if they have folded the same. Where a bit of the furthest has flipped, the version that most copies hold counts, and an old replica's salvage loses a tie.
- A restore's bundle names an epoch which the lost ledger cannot have passed, and the registries go on from there.
- Tokens that were drawn after the last copy stay good, though their draws are lost. The audit therefore lets charges exceed draws by `excess`, to which each restore adds the credit that groups had left, or may have got back since.
- A backup of 0.5.0 has totals in place of tokens and draws. Restored alone, it lets each be charged or debited once more, so its charges that were not yet folded count too.
- A backup of 0.4.0 does not say which were folded, so all its charges count. Credit that was both granted and drawn after the backup is beyond the bound, and the audit may report it.

### Room

- A record takes about 1 kB, and up to 380 bytes more for each retry. So there is room for about two million whole records, or about 100 million stubs under the two keys in use.
- Seats keep replaced values for some minutes, so each caller may send 1 GiB in any five minutes. By rewriting its own keys, one can take a tenth of the room or more.

## Open attacks

[SECURITY](../../docs/SECURITY.md) lists them all. These are the figures and conditions that it omits.

### The odds

- Colluders pass for whichever classes read most. With half of the honest machines reachable, 3% read 0.43% of questions, and with a tenth, 0.61%. We have not counted how many real routers can be punched through.
- Among eight volunteers, any two share about one committee in five.
- In the table of false disputes, the shares read are of first committees. While 250 pairs worked, four groups that gave up half of their seats read 17% in the first epoch, where they now read 7.8%.
- Colluders can flood honest volunteers off the roster until only `min_groups` groups and `min_operators` operators are left, and further for the seconds before that ends the epoch.
- Five hosts of two groups can feign a queue, so that a quiet dealer offers one seat for 15 minutes.
- Colluders never own to being slow, so they [gain by `slow_share`](slow-pairs-against-the-others.md). In an overload, a pair that never declines gets about twice its share.
- A gateway can draw all of a quiet day's questions by understating its anonymity set, or by bringing down the ledger and then claiming alone to have it.
- A second judge also sees the honest host's view if no verdict comes in 8 s, which only the table's row on flooding counts.
- A cheater that floods its own judges, or holds its proof back until its partner has forgotten the attempt, only rests. A busy partner forgets within seconds.

### Tying a person to her question

- An attacker who knows a person's `max_tokens` links 2.4% at 300 questions a second.
- A relay that drops a client's polls for 4 s sends it to a gateway where few others are. A loss of power can split the clients between gateways in the same way.
- A relay and a replica can guess who holds a token by forcing a client to change gateways just before it submits.
- A copy of a client's folder offers two spent tokens before it knows which are spent, and any that it had got back from a refusal.
- A relay cannot see which sealing key a poll is for. A gateway can, so while its key changes it knows whether a poll's client has the newest roster, as it does from any question's epoch.
- Python does not overwrite what it frees, and hibernation or a snapshot of a virtual machine can put a sealing key on a disk.
- A later part is held for 15 s so that a relay cannot mark it. A retry has no time for that.
- Without meddling, a group learns only that a code which drew 50 or more in a month had a part in at least 50 credits and an hour of draws.
- A question that pauses leaves among about 18 others on a quiet day. The published odds do not count a gateway's guess that two questions are one asker's.
- The page makes each poll 0.3 s ahead. In Chromium, slowed six times, polls strayed by at most 16 ms while asking and 4 ms while idle.
- The page draws two tokens at sign-in, so a later draw shows that a second question left in the last two minutes.
- A poll with a question costs a gateway about 0.1 ms more than an idle one. A relay cannot average that out by replaying the poll, since a gateway remembers about a million, in one table for all its processes.
- A mirror that sends an endless launcher may crash a bookmark's tab. Registries do not watch for that.

### Forging, denying service and the accounts

- Both dealers learn as much from where the device rejects a token as from a failed check.
- In trials a forging pair spoilt about 10 attempts before its conviction. An attack on one subject is caught only by canaries on that subject, and a small file of them repeats itself within a long prompt.
- Groups with over half of the seats can thin the canaries, by claiming to lend little data.
- The public roster shows each volunteer's class, when its address changes, and which punchable ones share a router.
- A forwarder is never blamed, since it could otherwise have honest dealers sit out. So a dealer that poses as closed can stall hidden hosts at no cost, though it answers for every lie.
- A registry that has lost its disk regains a rest of over a quarter of an hour ago only from two others.
- A volunteer forgets a gateway's debt when it restarts. A modified client that races one ticket at two gateways leaves the loser with such a debt.
- An issuer can spend a group's balance even with a revoked code. It can spend cover's only if its own group runs cover, or has ever applied to. The ledger sees which cover node makes each of cover's draws.

Pay can be too high by this much, in output tokens for each of the four members:

| Who | Can have paid for nothing |
|---|---|
| One host that quits or dies | what its partner's dealer had dealt ahead: at most six lots of output |
| Both hosts | the whole ticket, up to 1,023, on each attempt that draws their pair, if they first take all its preprocessing. The dealers have then done their work |
| Both hosts, with a client | that on each of a token's tickets: 7,161 within 90 s, and 16,368 in all, for one credit |
| A gateway, with a client | as much, for any four listed machines, by telling them nothing |
| A gateway | the rest of each attempt that stops short, by dropping its counts. One that dies drops those of its last batch |
