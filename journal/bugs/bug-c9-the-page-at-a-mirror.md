# C9: a mirror alone could read the code and the question of whoever opened its page

**Status: fixed.**

**Found by** an independent review of the clients at 58be72e. It was known before, at least in part.

**How it showed.** A mirror that added a script logged the member's code beside her question. Nothing on the device could notice, and the documents only warned of it.

**Cause.** The page worked at a mirror's address, and the guides offered that as a way in.

**Fix.** That way in is gone. Mirrors serve the page as `text/plain` in a sandbox. The page and the launcher refuse to work at an `http:` or `https:` address, and no guide or command sends a person to one.
A mirror can still serve a look-alike, as any phishing site can. The registries' watchers stay, and evict one that shows it to them.

**Tests.** `bugs/clients/test_page.py::test_a_mirrors_address_opens_no_page_that_takes_a_code`, and `web/test_launcher.py::test_nothing_takes_a_code_at_a_website` in all three browsers. Every other browser test now comes through the launcher.

**Cost.** Whoever cannot open a saved file cannot use the page. That probably includes every iPhone; we tested no phone. "Remember me" and the helpline in the address are gone.

**An independent review** read the mirror's headers, the launcher and the page's start, and found no way in at a web address.
