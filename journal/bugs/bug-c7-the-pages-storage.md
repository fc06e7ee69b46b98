# C7: a page whose storage was full drained its group's credit

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e.

**How it showed.** With "Remember me" and a full storage, a page drew 259 credits in 15 s. Also, two tabs that asked at the same instant took the same token.

**Cause.** A write to the storage that failed was undone by the next read, so the token vanished and was drawn again. Tabs shared the stored tokens with no lock.

**Fix.** The page keeps its tokens in memory alone. Only a page at a website ever used the storage, and [C9](bug-c9-the-page-at-a-mirror.md) ends that.

**Tests.** `bugs/clients/test_page.py::test_a_full_storage_costs_one_credit_at_most` and `::test_two_tabs_never_hold_the_same_token`. Each comes in at a website if the page lets it, and otherwise through the launcher.

**Cost.** The code is typed at every visit, and a visit that asks nothing wastes one credit, as was already so through the launcher.

**An independent review** read the changed test and the page's start, and found no way left to storage.
