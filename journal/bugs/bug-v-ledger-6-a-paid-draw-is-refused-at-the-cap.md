# V-ledger-6: a paid draw was refused at the cap, and the wallet deleted it

**Status: fixed.**

**Found by** an independent test of f22a852b.

**How it showed.** One device lost the reply to a draw, and another then reached the code's cap. The repeat got 402. The group had paid for 16 tokens, and the devices held 12.

**Cause.** An issuer refused at the cap before it asked the ledger. It knew a repeat only if it had sold that draw itself, at first only among a code's last eight.

**Fix.** Before it refuses a draw that it does not know, it asks the ledger whether that is paid. So any issuer signs a repeat. [The wallets](bug-v-clients-3-draws-that-some-issuers-refuse.md) also keep such a draw.

**Cost.** A seat sees a lone reading whenever some code is refused at its cap. Its key is a hash that names no group, and no token follows. While the ledger is down, a capped code gets 503 and not 402.

**Test.** `test_a_paid_draw_is_signed_at_the_cap_by_an_issuer_that_never_saw_it`. The first script has passed since an issuer remembers all of a month's draws, and so cannot judge this.
