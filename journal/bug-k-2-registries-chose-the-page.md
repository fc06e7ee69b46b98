# K-2: most registries and a mirror could have a launcher run a changed page

**Found by** an independent reading of b2b8c582.

**How it showed.** A page with another script ran, once the registries had endorsed it. It could read the code and the question, and alter the answer.

**Cause.** The groups sign for the page's template, but the launcher checked only the registries' word.

**Fix.** The launcher also checks the page against the groups' root. A root names its configuration, the page holds that configuration, and the configuration names the template. So the launcher puts the template's two blanks back, compares the hash, and checks what was in each blank. Groups refuse to sign a template for which that would not work.
A launcher also trusts the root under which it was made, and no longer the genesis. Otherwise the same colluders could bring back the page of 0.4.0, which replays nothing.

**Not chosen: a field in the root.** Every stored root would have had to keep its old text, by a flag in the configuration. A new launcher would then have had to refuse every federation until it amended, or else accept a chain that was cut short before the field. As built, no configuration, root, signature or message changes.

**Test.** `tests/web/test_signed_page.py`, in three browsers. With the launcher of 0.5.0, changed pages and an earlier page ran in Chromium.

**Cost.** Members need new launchers. The proof is fetched after the page, so that it always reaches the page's root, which takes one more round trip. The places of two fields of the configuration are fixed for ever. A launcher that is made just as an amendment is published works only once a mirror follows that.

**What remains.** A saved launcher of 0.5.0 or earlier cannot be mended. And the same colluders can hide an amendment from a launcher that was made before it, and so keep an earlier page running until its configuration expires. That page is one that the groups signed. A file that stores nothing, and hears only from colluders, cannot know of a later one.

**Its expected failure** is in `tests/bugs/test_open_page.py`. It runs today's launcher's check on a chain that is cut short.
