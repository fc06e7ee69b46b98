# Minting: a token key that no one issuer holds

**Status: holds.**

**The problem** is the rest of [L3](../bugs/bug-l3-one-write-spoilt-the-ledger.md). Every issuer holds the whole token key, so one that runs changed code can sign tokens that no group paid for. Tokens are blind, so no record tells them from real ones.

**The state.** A cure was built outside the product, and works. It is not in this release. What the product gained is a sharper alarm, and a published bound.

## What an issuer can take today

A minted token comes out of what its key would have returned to the groups. So **an issuer takes unseen as many answers as are drawn and never spent under each key.** No group's balance falls, and no member loses a token. In [the credit drill](returning-unspent-credit.md#the-record), whose members lose tokens on purpose, that was 452 of the 576 that were drawn under three keys. A real federation's share is not known.

Beyond that, `office payouts` shows it. It used to compare all charges with all draws until a key was folded, so the wallets that were full under the newer key hid minting under the older, for up to three months. It now compares key by key (`test_tokens_that_lie_unspent_under_one_key_hide_none_under_another`). It cannot say which issuer it was.

## The attempt: two of three

`minting/two_of_three.py` has three issuers make an RSA key together, as by Boneh and Franklin, so that none ever knows its primes. Each keeps its own share of the exponent and one other's. The product's own client code then draws 32 tokens, unchanged, and checks them.

| Three seeds, on one busy core | Two of three | Today |
|---|---|---|
| An issuer alone makes a token | no, in 9 of 9 tries | yes |
| Signing a token, in all | 6.5 to 9.8 ms | 0.35 to 0.44 ms |
| Making a key, for all three | 10 to 12 core-s, 35 to 49 MB, and 2,300 to 3,300 tries | under a second |

The second signer would first check that the ledger has the draw, whose id is a hash of the blinded messages. So it is sound, and cheap enough: three cores at 300 tokens a second. These kept it out:

- **The making of the key trusts all three to follow the rules.** One that lies there can get a weak modulus accepted. The published cures need proofs in zero knowledge, which no kept library offers, and we would be writing new cryptography for the key behind all credit. To let one party deal the shares, such as the office, only moves the hole to it.
- **It needs three issuers, of which two are up.** A federation may have one today. With two, either could stop all draws, where today one is enough to serve.
- **A wiped issuer gets the whole key from another's ballot.** It would need new shares instead, and so would any change of issuers.
- A key's number is in its modulus's lowest bits, and the test of the primes fixes one of those. Clients would have to read it one bit higher.

## Other options, on paper

| Option | Why not |
|---|---|
| The ledger refuses a charge beyond its key's draws | It cannot tell which tokens are minted, so it would refuse the honest ones that are left. A thief of spare capacity would become able to void every wallet |
| A key for each issuer, with charges counted against its own draws | It names the culprit, and bounds it by its own unspent tokens. But each token then shows who issued it, and an issuer that serves one member alone marks all that member's questions |
| Two issuers' signatures on each token | The same, for the pair |
| The ledger's seats sign, with threshold BLS | The best end: any two may lie already, they see the draw, and such keys are easy to make together. It needs pairings in both clients and at each charge, and leaves the standard token |

## Codes of 20 letters

An issuer can also debit a group that still has such a code. **Nothing but revoking them can end that.** The ledger must take a draw from whoever has the code, and the issuer has been shown all of it. Nor can its holder be given a better secret through the network, since the issuer could ask for that in the same way. So it takes a new code, by hand, and then `office revoke-short-codes`.

The harm is at most the group's balance. What the issuer does not spend of it comes back at the fold, by that key's average.
