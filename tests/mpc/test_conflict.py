"""A `Conflict` opens views, so no single host may be able to make one without signing a lie."""

from msgspec.structs import replace

from blindpair.base.hashing import Buffer, digest
from blindpair.mpc import attempt, check
from blindpair.mpc.check import Conflict, Opening, SignedStatement, Statement
from blindpair.mpc.host import Disputed, Round
from blindpair.mpc.job import Side
from blindpair_lab.bench.committee import Committee
from tests.support import engine
from tests.support.engine import TINY, run_until
from tests.support.traps import Remove


def test_only_a_signed_lie_about_the_same_exchanges_is_proof() -> None:
    committee = Committee(TINY, 1)
    request = committee.ask("help", 1, 1)
    run_until(committee, 10)
    engine.lie(committee, Side.B, 0, 1)
    committee.run()
    at_a, at_b = request.endings
    assert isinstance(at_a, Disputed)
    assert isinstance(at_b, Disputed)
    conflict, keys = at_a.conflict, [signer.public for signer in committee.host_signers]
    assert conflict == at_b.conflict
    assert conflict.is_proof(request.manifest, keys)
    assert not conflict.is_proof(bytes(32), keys)
    assert not conflict.is_proof(request.manifest, keys[::-1])

    (signed_a, signed_b), (opening_a, opening_b) = conflict.signed, conflict.openings

    def signed_by_b(statement: Statement, opening: Opening) -> Conflict:
        commitment = check.commit(statement.manifest, statement.side, statement.step, opening)
        batch = [replace(statement, commitment=commitment)]
        signature = check.sign_batch(committee.host_signers[Side.B], batch)
        return Conflict((signed_a, SignedStatement.of(batch, 0, signature)), (opening_a, opening))

    of_b = signed_b.statement
    assert signed_by_b(of_b, opening_b).is_proof(request.manifest, keys)
    for forgery in (
        signed_by_b(of_b, opening_a),
        signed_by_b(replace(of_b, step=of_b.step + 1), opening_b),
        signed_by_b(replace(of_b, received=bytes(32)), opening_b),
        signed_by_b(replace(of_b, sent=bytes(32)), opening_b),
        signed_by_b(replace(of_b, preprocessing=bytes(32)), opening_b),
        replace(conflict, openings=(replace(opening_a, digest=bytes(32)), opening_b)),
        replace(conflict, signed=(replace(signed_a, signature=bytes(64)), signed_b)),
        Conflict((signed_b, signed_a), (opening_b, opening_a)),
    ):
        assert not forgery.is_proof(request.manifest, keys)


def test_a_dealer_testing_guesses_against_an_opening(defended: bool, remove: Remove) -> None:
    """A dealer can work out the paths' keys for a guessed prompt. All it lacks is the blinder."""

    def unblinded(purpose: str, *parts: Buffer) -> bytes:
        return digest(purpose, *(parts[1:] if purpose == "check" else parts))

    def opened(prompt: str) -> bytes:
        committee = Committee(TINY, 1)
        committee.ask(prompt, 1, 1, master=bytes(32))
        run_until(committee, engine.FIRST_TOKEN_EXCHANGE)
        return engine.run_to_round(committee, Side.A, Round.COMMITMENTS).opening.digest

    remove(attempt, "digest", unblinded)
    seen = opened("b")
    assert [guess for guess in "abc" if opened(guess) == seen] == ([] if defended else ["b"])
