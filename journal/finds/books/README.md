# Three late fixes, and a record under faults

An independent test of 17015747. Run each script as root, from the repository's root. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell.

| Find | What happens | Promise | Cause | Runs |
|---|---|---|---|---|
| U-books-1 | With `min_groups` at 7, all volunteers but four lose power. Those four get every question until the draw runs out | D6, and "for the seconds before that ends the epoch" in SECURITY | `Roster.is_thin` ignores removals, so only a new listing stops the questions. Since N-registry-6's fix, `Timetable._is_futile` holds that listing back | Six of six were answered, the last asked 71 s after the fault |
