# The launcher

**Status: holds in part.** See [the bookmark](the-bookmark.md).

An independent review changed the page that an issuer served, and logged a member's code beside her question. We repeated that
in Chromium at 065b2a7 (Say committee, poll and mpc, where we said crew, beat and shares). Eight lines of script logged both, and the
page showed the genuine SHA-256, which it had copied from the roster. No page can vouch for itself, so the check moved
to the asker's device in 4a53aa2 (Run the page from a launcher that checks it, and serve it from watched mirrors).

| The same changed page | Logged |
|---|---|
| Before, by the way in that `up` gave | the code and the question |
| Now, through the launcher | nothing: it refuses, or takes the next mirror's page and is answered |
| Now, straight from the lying mirror | the code and the question, until [that way in was removed](../bugs/bug-c9-the-page-at-a-mirror.md) |

## What the asker keeps

| Form | Chromium 156 | Firefox 153 | WebKitGTK 2.50 |
|---|---|---|---|
| A saved file, 62 kB | works | works | works |
| A bookmark of a `data:` address | no secure context, so no WebCrypto | the page opens | no secure context |

We ship the file alone. A `javascript:` bookmark was not built, since it runs inside whatever site is open, which could tamper with it.
A saved copy of the whole page, our earlier advice, can never be withdrawn. Signatures are checked by a bundled library, because
older phones have no Ed25519 in WebCrypto.

The launcher writes the page over itself with `document.write`, so a reload checks again. The page would inherit any content security
policy of the launcher's for ever, so the launcher has none, and a test in each browser shows that the page's own still holds.
Issuers, relays and nginx needed no change for `file:`. Storage did: a second local file read the first one's `localStorage` in Chromium
and WebKit. It could steal a code, or plant tokens that a gateway knows. So a launched page stores nothing, and the member types her code
each time. We first saw the same in Firefox, but that was its automation relaxing the rule; the tests now restore it.

## What is signed

The roster already holds the page's hash, but a launcher that read rosters would freeze their layout, and the charter's, for good. So
registries sign a separate endorsement, under a chain of roots as in The Update Framework. Its own libraries were not used: its timestamp is
one document that all signers must agree on, while each registry here signs alone. An endorsement expires with the roster, which adds no
timer and bounds a replay at 900 s. The launcher asks one mirror at a time, since each one that is asked learns the address.

## Who watches

A mirror's reply is unsigned, so no watcher can prove a lie, and removal must be a vote. Registries already vote on strikes, so they
watch. Volunteers would be harder for a mirror to recognise, but would need a new report and a count that a few groups cannot fill.
`watch_proxy` hides a registry's address, but not its TLS handshake. Watching deters a careless liar, and no more.

Our first rule compared the hash of a whole reply. Thinking as the mirror broke it four ways: an error page runs scripts too; a
`Refresh` header leaves the body intact; a header too long for our parser is fine for a browser; and a reply that never ends still runs.
Each is now a test. A registry remembers a lie on disk, so a mirror that lied to one visit in three was removed, and stayed out
under a new key. Two false accusers of four removed nobody.

## Under load

On a shared machine, for 100 s, with 2 s epochs: two mirrors served 28,673 other fetches, while the three browsers opened one launcher
again and again. Ten times a mirror and a registry were killed or paused together for 5 s, and the page was replaced three times.
All 351 launches ran an endorsed page, in a median of 0.08 to 0.11 s. The slowest took 5.1 s, waiting for a paused mirror. No mirror was accused.
