# K-2: most registries and a mirror could have a launcher run a changed page

**Status: fixed, but for a gap.**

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

## Retiring the old launchers (0.7.0)

**The problem.** "Replace every such file" was only advice. An old launcher went on working, so its holder had no reason to replace it, and the registries of any day could use it.

An old launcher follows whatever part of the chain a mirror shows it, and then asks for a majority of the last root's `registries`. So two things had to go: the keys in every root that exists, and the keys in every root to come.

**Can 0.6.0's launchers be kept?** Not where an older one may exist. Both check the chain and the endorsements with the same code, and 0.6.0's only adds a check of the page. Take any proof that a 0.6.0 launcher accepts, and put the public links from the genesis before it: the old launcher then accepts the same last root. The keys that endorsed the true page under it can endorse another. So those keys must not exist, and the endorsements must have been made beforehand.

| Option | Why not |
|---|---|
| Name the groups' keys as `registries`, and have each endorse the page as it signs the amendment | Every saved launcher would work, and safely. But those keys are offline, so an endorsement must last two years, and one mirror alone could keep a withdrawn page running. D23 promises 15 minutes. Old releases also refuse a chain with a new field beside the signatures, so the endorsements would need a road of their own |
| One quorum over both the groups' and the registries' keys | A threshold counts keys, and cannot ask for so many of each. Every group that signs beyond the least takes a registry's place |
| The old keys endorse the upgrade's page once, for 90 days, and are then erased | The same pinning for 90 days, a second proof at every mirror, and code that is only for old programs |
| Retire all launchers in every federation | My first plan. But no old launcher can exist for a genesis of protocol 7 or later, so those federations lose nothing by keeping theirs |

**Chosen.** Where the genesis is of protocol 6 or earlier, the configuration has `retires_launchers`. Its roots then have an empty `registries`, which no launcher can satisfy, and the real quorum under `endorsers`. Old releases still read such a root, and say what to install. Every signer checks one rule, at every amendment: the registries' keys may not make a majority of any root's `registries`.

**Wrong guesses.**

- I meant to replace every key. But a volunteer links only to a key that it knows, so none could have heard of the upgrade, and an old one could not have been told what to install (D50). One key stays. Alone it is below every threshold.
- I first had the new key wait beside the old until the upgrade was published, so that the office would take no part. A registry's certificate for the ledger names its key, so the office must admit it anyway. The key is now replaced at once, and going back takes the copies that the guide already asks for.
- A registry counts only its own key's words for upheld verdicts. They are signed again with the new key, or a verdict whose judges had left would have lapsed.

**Tests.** `tests/ops/test_upgrade_from_protocol_6.py` upgrades the real 0.5.0, takes every registry's key from its folder, and endorses a changed page under each root of the chain. The real old launcher, in Chromium, runs none of them. With the keys from before the upgrade it runs the page, which shows that the attack is sound. After the upgrade from 0.6.0, that release's real launcher runs the new page. Two tests used to expect that the launchers of 0.4.0 and 0.5.0 ran the new page; they now expect a refusal, and that the new launcher runs it.

**What no design can reach.** Erasure cannot be proved, and former registries were never asked. A majority of one root's keys that survives can mislead an old launcher until that root expires, at most two years after the upgrade. A threshold of the groups can fork the chain for any launcher. And a file that stores nothing cannot know that a page was withdrawn, if it hears only from colluders.
