# C4: one gateway learnt the asker's address through the nginx relay

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**How it showed.** A gateway answered a poll with status 103, and a whole second response as the body. nginx passed that on raw. WebKit obeyed its `Link` header, and Chromium its `Alt-Svc`. Both called the gateway's own server.

**Cause.** `deploy/relay/nginx.conf` forwarded the gateway's own response, less a list of headers.

**Fix.** A relay builds every response itself. nginx now only ends TLS in front of `blindpair relay`, and knows no gateway.
The Python relay still let a gateway choose any status from 400 to 499, and browsers act on some of those. It now says 400 or 413.

**Tests.** `bugs/clients/test_nginx_smuggling.py`, with stock nginx, in WebKit and in Chromium over TLS. `relay/test_relay.py::test_a_gateways_failure_is_told_apart`.

**Cost.** Every poll passes through a Python relay, which carries about 19 questions a second. The peak of 300 thus needs about 16 relays. We did not measure what nginx's TLS saves.

**An independent review** read the relay for anything but the body that a gateway can put in a response, and found only its choice among the relay's own few errors.

## With its workers on (0.7.0)

An earlier study ran the shipped file as an operator would, and found two faults. The tests had missed both, since they ran nginx as one process.

**A slow download was cut.** Started by root, nginx's workers become `nobody`, who cannot reach `temp` under a private home. A download of 570 kB ended at about 180, and the error log is off on purpose.

| Option | Outcome |
|---|---|
| An absolute folder, under `/var/tmp` or `/var/lib/nginx` | Root would hand it to `nobody`, and a later start by another user would fail in the same silent way |
| Only memory | One rule, but one address could pin 128 downloads of up to 4 MiB each, on every server |
| No buffer | Slow readers then hold the relay's connections, which an earlier fix ended |
| The disk if the worker can reach it, and otherwise memory | Chosen. A full disk can still cut a download, which the client notices by its length |

**One address held 1,500 unfinished requests.** In an http server, `limit_conn` counts a connection only once its headers are whole. Only the stream module counts from the accept, so a stream server now ends TLS and passes the connection on over loopback. That needs one more Debian package, and three connections for each caller.

**What the extra hop hid.** Its socket buffers first took in a whole download, so the new test passed with the fallback removed. They would also have hidden a slow reader's progress from `send_timeout`, and cut it. The hop's buffer is now 64 kB, and only the stream server times a reader. The test of slow readers failed once with several workers, since each keeps an idle connection and that test lowers the relay's limit to four. It has one worker, as it had one process.

With 0.6.0's file, the private download and both tests of unfinished requests fail.
