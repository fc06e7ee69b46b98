# The record of clients' requests

An independent test of b6a51a88. Run each script as root, from the repository's root. It exits with 1 if its bug shows, 0 if not, and 2 if it cannot tell. `--control` leaves the trigger out. `together.py` plays several finds on one federation.

| Find | What happens | Promise | Cause | Runs |
|---|---|---|---|---|
| U-tally-1 | An agent that is killed while questions await their offers loses their tokens. They are neither in the wallet nor in the ledger | "A crash costs nothing for your last dozen questions" (guides/asking) | `Wallet.take` removes a token from the disk, and `Keepsakes.keep` saves only books that have signed. By reading, the gap lasts up to 25 s, or 60 s more after a draw | 3 of 3 tokens lost, twice. Control: none |
| U-tally-2 | Like requests with no seed, sent again at once after a crash, pay again, and two get the same answer | The same, and "charged at most once" | `Client.ask` awaits between `keepsakes.paid` and `hand_over`. Two asks take one keepsake's seed. The loser buys a token, and its own keepsake lies unused | 4 charges and 2 different answers for 3 requests. Control: 3 and 3 |
| U-tally-3 | After a crash, half of a dozen unread second opinions pay again | The same two | The keepsakes' 12,000 bytes hold fewer than a dozen of those. Each that pays again then pushes out another, which is yet to be asked | 36 charges where 24 were due. Control: 12 of 12 |
