"""A change of seats, while two of those that stay are of no help."""

from blindpair.ledger.store import Store
from blindpair.ledger.succession import Succession
from tests.seats.test_parts import pool_at
from tests.support.ledger import EVERYONE, PATIENCE_S, LocalLedger, patched
from tests.support.waiting import eventually, patiently

# Until it is killed, as if the power had failed between two writes.
NEVER_APPENDS_THE_CHANGE = """
import threading
from blindpair.ledger.calls import decode_block
from blindpair.ledger.seat.journal import Journal
def append(self, decision, append=Journal.append):
    if decode_block(decision.block).seats.version > 1:
        threading.Event().wait()
    append(self, decision)
if not (folder / "started").exists():
    (folder / "started").touch()
    Journal.append = append
"""


async def test_a_change_that_reached_only_the_file_of_seats_is_completed(tmp_path):
    """The leaver's vote is needed to decide that block again, and nobody links to it any more."""
    with LocalLedger(tmp_path, patched(NEVER_APPENDS_THE_CHANGE)) as ledger:
        ledger.start(*EVERYONE)
        await ledger.serving(*EVERYONE)
        leaver, amendment = ledger.replicas[0], ledger.amend_seat(0)
        async with ledger.line() as line:
            await patiently(lambda: line.call(amendment, 1.0))
        staying = [ledger.folder(index) for index in range(1, 5)]
        await eventually(
            lambda: all(Succession.read(each).seats.version == 2 for each in staying), PATIENCE_S
        )
        ledger.kill(*EVERYONE)
        (ledger.folder(0) / "started").touch()
        ledger.replicas.append(leaver)
        ledger.start(0, 1, 2, 3, 4, 7)
        async with Store(ledger.settings) as store:
            await patiently(lambda: store.put("key", b""))


def test_no_word_of_two_liars_makes_an_honest_proposal_invalid():
    """They tell the proposer that they serve, and one other seat that they do not."""
    (proposer, place), (other, _) = pool_at(3, 3, due=2), pool_at(3, 3, due=2, away=2)
    assert other.is_valid(place, proposer.propose(place))
