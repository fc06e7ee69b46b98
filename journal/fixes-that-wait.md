# Two sets of fixes that wait to be merged

Neither has passed the whole suite or an independent test. Each is kept in the history by a merge that changes no file, so take it up as a difference from where it left this line.
**Both change messages, and belong in protocol 7 before that is released.**

| Tip | What it holds |
|---|---|
