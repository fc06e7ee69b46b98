# N-clients-1: a saved launcher calls a former mirror

**Status: open.**

**Found by** an independent review.

**Showed.** An independent review opened a launcher that named a mirror which the configuration did not. It called that mirror again after it had fetched a genuine proof from another.
The former mirror cannot change the page. But its group sees the address and the time, though it may have been expelled, or now run a gateway under another name, which sees sessions begin.

**Cause.** The mirrors are written into the file, and a launcher keeps nothing between two openings. This is C16 for launchers.

**It cannot be ended.** Remembering would leave a trace in the browser, and would not help at the first opening. Asking another party first only moves the problem to that party's address.
No group may change sides any more, but that does not bind one that was expelled, or that returns under a new name. Groups should hand out new launchers when a mirror goes.

No change to the launcher can end it. Until it has called someone, a saved file behaves the same whether or not a mirror has left, and if it calls nobody it opens nothing. Whichever party it calls first may be the one that left, and so may whoever holds a name that all share.
An end date on its list of mirrors would only shorten the time, and would break the promise that a launcher outlives amendments.

**Tried for later openings, and not kept.** We built a launcher that remembers which mirrors are current, with a page that keeps [C13](bug-c13-committees-across-runs.md)'s mark in the same place. The trial was given the right list, and did not read it from the configuration.
Each of four places was run once in Chromium 156, with a profile on disk. We opened the file again in four ways, looked at the place from another page, and searched the profile after the browser had closed.

| Place | Cures both bugs | Trace |
|---|---|---|
| `localStorage` | after a reload, in the same tab, in a new one, and after a restart | in the profile, and another local file read it |
| `sessionStorage` | in the same tab only | in the profile, and another local file in that tab read it |
| `history.state` | in the same tab only | in the profile's saved tabs |
| `window.name` | in the same tab only | none found in the profile, but the next website in that tab read it |

The two tests reopen the file in one tab, so any of these might pass them. But only `localStorage` helps someone who opens the file another day, and it tells whoever searches the browser that the page was used, though the guide promises that it stores nothing.
`window.name` would tell a website, which also sees the address. Both harm an abuse survivor more than these bugs do. No other browser was run, nor a worker that outlives its tab.

**An independent review** checked that argument on paper, and found no way round it.

**Narrowed,** in two ways that store nothing.

- A launcher drew a new order of mirrors at each opening, so in time every mirror saw every member. Now the order is a hash of the file's path and each mirror's address, so a copy keeps to one mirror. Of `n` mirrors, a former one sees about one copy in `n`, and others only when their own is down.
  The configuration's order for all would have given one mirror everybody. If a browser gives the file a new path at each opening, as Android may, it is as before. So it is with a launcher of 0.4.0.
- The page runs in the launcher's window, where the browser lists the calls that were made. If one went to a mirror that the configuration does not name, the page says that the file is out of date, before it takes a code. A former mirror cannot hide that by passing on the genuine page.
  It works under a launcher of 0.4.0 too, in Chromium, Firefox and WebKit. We first read the list once, as the page began, and Chromium had not always listed the call by then. Now an observer waits for it.

We did not have the page offer a new launcher as a download. That leaves a second file and a line in the list of downloads, and teaches people to take a launcher from a page.

**Looked at again after 0.5.0,** on paper. The browser's cache could keep a genuine proof for the next opening, but that is a trace in the profile too, and names the mirror. A list in the address's fragment stays in the history, and is gone when the file is opened anew. Calling a relay first only changes whose leaving matters. So it stays open.

**What remains.** A copy that drew the former mirror calls it at each opening, until its owner replaces the file.

**Tests.** `tests/web/test_former_mirror.py`. One case of `test_a_saved_launcher_stops_calling_a_former_mirror` is expected to fail, for what remains.
