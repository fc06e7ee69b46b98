"""From the evidence of a trial to its violations of privacy."""

import re
import shutil
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from blindpair_lab.audit import rules, spool
from blindpair_lab.audit.exhibits import Copy, Place, Preprocessing, Source, Tapped, Wires
from blindpair_lab.audit.facts import CONTENT, Fact, Needle, Secret, ask_name, needles_of
from blindpair_lab.audit.rules import Machine
from blindpair_lab.audit.search import WINDOW_BYTES, windows
from blindpair_lab.audit.searcher import Finds, search
from blindpair_lab.audit.truth import Truth
from blindpair_lab.local.network import MODEL, Network
from blindpair_lab.trial.history import Record
from blindpair_lab.trial.people import Person
from blindpair_lab.trial.report import Privacy
from blindpair_lab.trial.violations import Kind, Violation

# Somebody must have had these, if the ask was answered. Otherwise the audit has gone blind.
_BOUND_TO_SHOW = (Secret.ADDRESS, Secret.CODE, Secret.TOKEN, Secret.MASTER, Secret.OPENING)
_WORDY_PLACES = (Place.LOG, Place.METRICS)

_Held = dict[str, dict[Fact, set[Place]]]  # by node


@dataclass(frozen=True)
class Inquiry:
    network: Network
    copies: Sequence[Copy]
    first_ask_at_s: float  # Unix time
    records: Sequence[Record]
    prompts: Sequence[str]
    people: Sequence[Person]

    async def hold(self) -> tuple[Privacy, list[Violation]]:
        """The evidence is deleted afterwards: it is large, and holds every key."""
        truth = Truth(self.network.layout)
        needles = [*self._needles(), *truth.needles()]
        finds = await search([data for _, data in needles], self._sources(truth))
        sought = _sought(needles, finds)
        held = self._held(sought, finds)
        words = self._seek_short_prompts(held)
        self._destroy_evidence()
        machines = self._machines(held)
        violations = rules.check(machines, truth.entrusted()) + list(self._blind_spots(machines))
        violations += _reused_seeds(truth)
        prompts = words | {f for each in sought.values() for f in each if f.secret is Secret.PROMPT}
        return _summary(machines, finds, len(self.records) - len(prompts)), violations

    def _needles(self) -> Iterator[Needle]:
        for record in self.records:
            yield from needles_of(record, self.prompts[record.ask], self.people[record.ask])

    def _sources(self, truth: Truth) -> list[Source]:
        layout, at_s = self.network.layout, self.first_ask_at_s
        spools = spool.traffic_folder(layout).glob("*/*")
        return [
            Wires(layout, at_s),
            *(Tapped(path, truth.owners, at_s) for path in spools),
            *self.copies,
            *(
                Preprocessing(MODEL, each, truth.preprocessing_holders(name))
                for name, each in truth.attempts.items()
            ),
        ]

    def _held(self, sought: dict[int, set[Fact]], finds: Finds) -> _Held:
        held: _Held = {node.name: defaultdict(set) for node in self.network.nodes}
        for (holders, place), found in finds.windows.items():
            for fact in {fact for window in found for fact in sought.get(window, ())}:
                for holder in holders:
                    held[holder][fact].add(place)
        for node in self.network.of_role("cover"):  # It makes up prompts that are like real ones.
            for fact, places in held[node.name].items():
                places -= {Place.MEMORY} if fact.secret is Secret.PROMPT else set()
        return held

    def _seek_short_prompts(self, held: _Held) -> set[Fact]:
        """Among gigabytes they would turn up by chance, but not as whole words of a log."""
        words = self._uncommon_short_prompts()
        for copy in (copy for copy in self.copies if copy.holders and copy.place in _WORDY_PLACES):
            text = copy.path.read_bytes()
            for fact, word in words.items():
                if re.search(rb"(?<!\w)%b(?!\w)" % re.escape(word), text):
                    held[copy.holders[0]][fact].add(copy.place)
        return set(words)

    def _uncommon_short_prompts(self) -> dict[Fact, bytes]:
        words = {
            Fact(Secret.PROMPT, ask_name(number)): word
            for number, prompt in enumerate(self.prompts)
            if len(word := prompt.encode(errors="replace")) < WINDOW_BYTES
            and re.search(rb"[g-zG-Z\x80-\xff]", word)  # or it may be a number or a key
        }
        for control in (copy for copy in self.copies if words and not copy.holders):
            text = control.path.read_bytes().lower()
            common = {word for word in set(words.values()) if word.lower() in text}
            words = {fact: word for fact, word in words.items() if word not in common}
        return words

    def _machines(self, held: _Held) -> list[Machine]:
        return [
            Machine(
                n.name, n.role, n.site.operator, {f: at for f, at in held[n.name].items() if at}
            )
            for n in self.network.nodes
        ]

    def _blind_spots(self, machines: Sequence[Machine]) -> Iterator[Violation]:
        seen = {(fact.secret, fact.whose) for machine in machines for fact in machine.holdings}
        for record in (record for record in self.records if record.outcome == "finished"):
            for secret in _BOUND_TO_SHOW:
                if (secret, name := ask_name(record.ask)) not in seen:
                    detail = f"was answered, yet nobody was found with its {secret.value}"
                    yield Violation(Kind.BLIND_AUDIT, name, detail)

    def _destroy_evidence(self) -> None:
        layout = self.network.layout
        for copy in self.copies:
            copy.path.unlink()
        for folder in (spool.traffic_folder(layout), spool.truth_folder(layout)):
            shutil.rmtree(folder)


def _reused_seeds(truth: Truth) -> Iterator[Violation]:
    """A host of one attempt and a dealer of another could then read both."""
    uses = Counter(attempt.master for attempt in truth.attempts.values())
    for ask in sorted({each.ask for each in truth.attempts.values() if uses[each.master] > 1}):
        yield Violation(Kind.LEAK, ask_name(ask), "used a master seed that was not new")


def _sought(needles: Sequence[Needle], finds: Finds) -> dict[int, set[Fact]]:
    """What each window would give away."""
    common = set().union(*(found for (holders, _), found in finds.windows.items() if not holders))
    sought: dict[int, set[Fact]] = defaultdict(set)
    for fact, data in needles:
        is_text = fact.secret in CONTENT
        for window in windows(data, varied_only=is_text).tolist():
            if not (is_text and window in common):
                sought[window].add(fact)
    return sought


def _summary(machines: Sequence[Machine], finds: Finds, prompts_unsought: int) -> Privacy:
    by_role: dict[str, set[Secret]] = defaultdict(set)
    for machine in machines:
        by_role[machine.role] |= {f.secret for f in machine.holdings if f.whose != machine.name}
    return Privacy(
        machines=len(machines),
        operators=len({machine.operator for machine in machines}),
        searched_mb={place.value: round(finds.searched_bytes[place] / 1e6, 3) for place in Place},
        prompts_unsought=prompts_unsought,
        held={role: [s.value for s in Secret if s in held] for role, held in by_role.items()},
    )
