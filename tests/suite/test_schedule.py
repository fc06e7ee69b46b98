import select
import socket
from types import SimpleNamespace

from msgspec.structs import replace

from tests.support.suite import costs
from tests.support.suite.costs import Cost, Kind
from tests.support.suite.schedule import Machine, Piece, cut, next_piece
from tests.support.suite.turns import LONGEST_TURN_S, Turns

BIG = Machine(cores=32, memory_mb=100_000)
FEDERATION = Cost(Kind.FEDERATION, 10, wall_s=100, core_s=300, longest_s=10, memory_mb=4000)
OTHER = replace(FEDERATION, kind=Kind.OTHER, core_s=100, memory_mb=100)
COMPUTES = replace(OTHER, kind=Kind.COMPUTES)


def items(file, count, **scopes):
    made = {name: [SimpleNamespace(scope=scope)] for name, scope in scopes.items()}
    fixtures = SimpleNamespace(name2fixturedefs=made)
    names = (f"{file}::{'_'.join(scopes)}{number}" for number in range(count))
    return [SimpleNamespace(nodeid=name, _fixtureinfo=fixtures) for name in names]


def begun(machine, *queue, running=(), starting=0):
    """The costs of all the pieces of the queue that may begin now."""
    waiting, held = ([Piece("", [], it, 0, "") for it in each] for each in (queue, running))
    while piece := next_piece(waiting, held, starting, machine):
        waiting.remove(piece)
        held.append(piece)
        starting += piece.cost.kind is Kind.FEDERATION
    return [each.cost for each in held[len(running) :]]


def test_a_long_file_is_dealt_out_whole_and_a_story_stays_together_in_order():
    story = items("long", 4, network="module")
    free = items("long", 6, tmp_path="function", browser="module")
    every = [*items("short", 10), *free[:3], *story, *free[3:]]
    table = {"long": replace(OTHER, wall_s=170), "short": replace(OTHER, wall_s=1)}
    pieces = cut(every, table, cores=32)
    assert [(each.file, len(each.items)) for each in pieces] == [
        *[("long", 4), ("long", 2), ("long", 2), ("long", 2)],
        ("short", 10),
    ]
    assert pieces[0].items == story
    assert sorted(every.index(it) for each in pieces for it in each.items) == list(range(20))


def test_no_file_is_split_that_is_a_small_part_of_the_run():
    table = {str(number): FEDERATION for number in range(20)}
    every = [item for file in table for item in items(file, 10)]
    assert len(cut(every, table, cores=8)) == 20


def test_a_file_with_no_record_is_taken_for_a_federation():
    [piece] = cut(items("new", 50), {}, cores=32)
    assert (piece.cost.kind, piece.cost.cores, len(piece.items)) == (Kind.FEDERATION, 3, 50)


def test_timed_pieces_book_only_their_share_and_patient_ones_leave_room():
    assert begun(BIG, *[OTHER] * 40, *[COMPUTES] * 40) == [OTHER] * 20 + [COMPUTES] * 6
    assert len(begun(BIG, *[COMPUTES] * 40)) == 32
    assert len(begun(BIG, *[COMPUTES] * 40, running=[FEDERATION] * 4)) == 13


def test_one_federation_starts_for_each_eight_cores_while_others_pass():
    assert begun(BIG, *[FEDERATION] * 6, OTHER) == [FEDERATION] * 4 + [OTHER]
    assert begun(BIG, FEDERATION, OTHER, starting=4) == [OTHER]


def test_small_pieces_do_not_take_the_room_that_a_longer_one_waits_for():
    assert begun(BIG, FEDERATION, OTHER, running=[OTHER] * 19) == []


def test_a_small_machine_runs_one_piece_of_each_sort():
    queue = (FEDERATION, FEDERATION, OTHER, COMPUTES, COMPUTES)
    assert begun(Machine(cores=2, memory_mb=8000), *queue) == [FEDERATION, COMPUTES]


def test_memory_bounds_what_runs_at_once_but_a_lone_piece_always_runs():
    assert begun(Machine(32, memory_mb=9000), *[FEDERATION] * 4) == [FEDERATION] * 2
    assert begun(Machine(32, memory_mb=50), FEDERATION, COMPUTES) == [FEDERATION]


def test_turns_come_in_order_and_one_that_is_never_given_back_runs_out():
    now_s, waits_s = 0.0, []
    turns = Turns(at_once=1, clock=lambda: now_s)
    theirs, ours = zip(*(socket.socketpair() for _ in range(3)), strict=True)

    def granted(*hung_up):
        turns.advance(list(hung_up))
        return len(select.select(theirs, [], [], 0)[0])

    for line in ours:
        turns.join(line, waits_s.append)
    assert granted() == granted() == 1
    now_s = 5.0
    assert granted(ours[0]) == 2
    now_s += LONGEST_TURN_S
    assert granted() == 2
    now_s += 1
    assert granted() == 3
    assert waits_s == [0, 5, 6 + LONGEST_TURN_S]
    for line in (*theirs, *ours):
        line.close()


def test_a_new_record_sums_the_pieces_and_keeps_the_kind_that_was_given_by_hand(tmp_path):
    whole = costs.of_whole([OTHER, FEDERATION], before=COMPUTES)
    assert whole == Cost(Kind.FEDERATION, 20, 200, 400, longest_s=10, memory_mb=4000)
    assert costs.of_whole([OTHER], before=COMPUTES) == COMPUTES
    costs.write(tmp_path / "costs.tsv", {"file": whole})
    assert costs.read(tmp_path / "costs.tsv") == {"file": whole}
