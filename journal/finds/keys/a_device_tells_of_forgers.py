"""Three ways for a device to act on a forgery (T-record-6), on the real client's and gateway's cores.

None was kept. It prints what each gains, and what it lets a liar do.
"""

from unittest import mock

from blindpair.client.attempt import Attempt
from blindpair.gateway import disputes
from blindpair.model import tokenizer
from blindpair.mpc import seeds
from blindpair.protocol import evidence
from tests.support.rehearsal import Rehearsal

PROMPT = "May my landlord change the locks?"


def forged(world, *, canary):
    person = world.ask(16, prompt=PROMPT, canary=canary)
    world.run_until(lambda: person.attempts)
    committee, forgers = person.attempts[0].committee, world.committee_of(person)[:2]
    for each in forgers:
        each.colludes = True
    world.finish()
    return committee, forgers


def the_device_exposes_its_question():
    world, seal = Rehearsal(volunteers=40), evidence.envelopes.seal
    contents = {}

    def noting(key, context, secret):
        contents[envelope := seal(key, context, secret)] = secret
        return envelope

    with mock.patch.object(evidence.envelopes, "seal", noting):
        forged(world, canary=True)
    [case], read = world.prosecutions, 0
    with mock.patch.object(evidence, "unseal_canary", lambda _, envelope: contents[envelope]):
        for canary in case.canaries.values():
            opened, job = evidence.open_canary(canary), canary.manifest.terms.job
            prompt, _ = seeds.unmask_input(opened.masked_input, opened.master, job)
            read += prompt == tokenizer.encode(PROMPT, 16)
    print(f"exposing: the forgers are prosecuted, and {read} judges each read the question")


def the_gateway_takes_the_devices_word():
    def on_its_word(attempt, _):
        for key in attempt.committee.members:
            world.core._rests.avoid(key, attempt.epoch, world.now_s)

    def avoided():
        return {k for k in world.volunteers if world.core._rests.avoids([world.roster[k]], world.now_s)}

    with mock.patch.object(disputes, "of_canary", on_its_word):
        _, forgers = forged(world := Rehearsal(volunteers=40), canary=True)
        out = sum(each.key in avoided() for each in forgers)
        world, credits = Rehearsal(volunteers=40), 0
        with mock.patch.object(Attempt, "_unmask", lambda *_: None):  # It calls all output forged.
            while not all(avoided() & set(pair) for pair in world.roster.pairs) and credits < 10:
                world.ask(16, canary=True)
                world.finish()
                credits += 1
    print(f"its word: {out} forgers out; {credits} credits of a liar put out {len(avoided())} of 40")


def the_device_follows_with_a_canary():
    for is_wary in (False, True):
        committee, forgers = forged(world := Rehearsal(volunteers=40), canary=False)
        for each in forgers:
            each.colludes = not is_wary
        world.ask(16, canary=True, committee=committee)
        world.run(20)
        manner = "once in a committee" if is_wary else "always"
        print(f"a canary after it: those who forge {manner}: {bool(world.prosecutions)=}")


the_device_exposes_its_question()
the_gateway_takes_the_devices_word()
the_device_follows_with_a_canary()
