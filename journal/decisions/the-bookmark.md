# The bookmark

**Status: holds.**

An iPhone probably cannot run a saved HTML file, and a web address would have to be trusted. [The launcher](the-launcher.md) had set a `data:` URL
aside, because such a page has no WebCrypto. That was the wrong way round: only two places needed it.
All that follows was tried in Chromium, Firefox and WebKitGTK on a computer. **No real iPhone was tried,** nor any camera.

## What the URL holds

| Form | Size | Verdict |
|---|---|---|
| The whole launcher | over 63 kB | No QR code or message holds it |
| `<script src integrity>` | 138 bytes | It ran in WebKit. But it names one mirror, has no time limit, and leaves a blank screen when it fails |
| `fetch` with `integrity`, in a loop | 625 bytes with one mirror, and under 858 with three | Chosen. It tries each mirror for 10 s, says what to do in two languages, and pins the same HTML as a saved file holds |

It is not in base 64, which would add a third and hide it from whoever wants to check it.

## Keeping old launchers

A printed card cannot be updated. Mirrors could store each launcher that they have served, but a new mirror, or one that lost its disk, would have none.
Registries could carry them, which adds to the configuration. So instead the bookmark holds all that differs between groups, and a launcher is the same file for
every federation. Each release ships all earlier ones, at 63 kB each. Mirrors keep no state for this.

A bookmark dies with its three mirrors. A saved file is better there, since it can ask for a new address.

## Without WebCrypto

Oblivious HTTP's replies needed one option. `blindrsa-ts` needs WebCrypto throughout. We could have faked `crypto.subtle` for it, which means writing the check
of an RSA signature anyway. So the client's half of RFC 9474 is now 60 lines on noble's arithmetic, for files and bookmarks alike. It checks a signature by padding again
and comparing, so there is no parser. It is tested against OpenSSL, with each byte of the padding spoilt in turn. Its arithmetic does not take constant time.

## WebKit

WebKit holds a `data:` URL to the content security policy of whatever the tab showed before, even across `about:blank`. So the words of failure are plain HTML,
which the script hides, and they say to try a new tab. We expected that to break reloading too, and planned to run the page in a frame. But the browser's own
reload works, and only `location.reload()` fails. The page calls that only if Back restores it from memory, and the reader then gets those words.

Chromium lets such a page call no private address, so a local network's bookmark does not open there. The tests tell it that loopback is public.

## What changed when it was brought into 0.7.0

It was first built at 93834844, which was never released.

| There | Here | Why |
|---|---|---|
| The bookmark trusted the first root | The root under which it is made | Former registries could otherwise bring back any page that the groups ever signed |
| Launcher 1 was a committed copy, numbered by hand, with its hash in a test | A mirror serves what `web/` builds, at a path taken from its hash | That copy ran pages that the groups had not signed (K-2), and a merge would have served it for ever without a conflict. A numbered copy also freezes code that the protocol is still changing |
| The card said "your browser" | It names Safari and Chrome | Firefox for iOS cancels a `data:text/html` address, by its source. We read that, and did not try it |

So nothing is frozen before a release. When a later one adds 0.7.0 to the releases that the upgrade is tested from, `tests/mirror/test_editions.py` fails until that launcher is served too. It also fails if any other is.
