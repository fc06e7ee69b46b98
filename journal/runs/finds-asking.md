# Scripts that try to break the clients

**Status: superseded.** It tested code from before 0.7.0. Its scripts need that code, and are in `journal/finds/asking/` at f22a852b.

Run each from the repository's root, as `.venv/bin/python journal/finds/asking/SCRIPT`. It exits 1 if a bug shows, 0 if none does, and 2 if it cannot tell. For a bug's script, `--control` leaves the trigger out.

## Leads

- After one question by the new client, 0.5.0 calls the wallet damaged, and advises moving it aside, which would lose its tokens. This was seen once. The wallet has two new fields, and 0.5.0 refuses fields that it does not know.
- At `ask -`, Ctrl-W erases back to a space, so all of `ex-partner` goes. The screen shows it.

These are from reading, and were not run:

- `close` or `idle` from another thread ends a paid question with `BadInput`, which the guide calls free.
- A second Ctrl-D, or an afterthought typed during the wait, would be taken as the reply to the offer of parts.
- A second `serve --socket` takes the first one's socket, and says nothing.
- A fork while another thread starts the agent may keep that thread waiting, since the child holds its pipes.
