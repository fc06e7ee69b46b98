"""What a volunteer of the lab may be told to do wrong."""

import dataclasses
import enum


class Trick(enum.Enum):
    # These sign their lie, and so convict the cheater.
    OPENING = "opening"
    CHECK = "check"
    OUTPUT = "output"
    PREPROCESSING = "preprocessing"
    # These leave no proof, and rest the cheater together with its victim.
    UNSIGNED = "unsigned"  # sends one share, and signs another
    UNOPENED = "unopened"  # sends a false share, and does not open its commitment in the check
    WITHHELD = "withheld"  # commits to a false check, falls silent, and answers no letter
    UNSIGNED_PREPROCESSING = "unsigned-preprocessing"  # alters preprocessing after signing it
    # These corrupt nothing, and only give the attempt up.
    ACCUSATION = "accusation"  # reports a failed check that there was not, and so rests
    DESERTION = "desertion"  # tells the gateway nothing
    # These spoil a host's output on its way to the gateway, and put that host out alone.
    WRONG_TAG = "wrong-tag"  # before it is signed
    ALTERED_OUTPUT = "altered-output"  # afterwards


SIGNED_TRICKS = (Trick.OPENING, Trick.CHECK, Trick.OUTPUT, Trick.PREPROCESSING)
UNSIGNED_TRICKS = (Trick.UNSIGNED, Trick.UNOPENED, Trick.WITHHELD, Trick.UNSIGNED_PREPROCESSING)
DELIVERY_TRICKS = (Trick.WRONG_TAG, Trick.ALTERED_OUTPUT)
ENGINE_TRICKS = tuple(each for each in Trick if each not in DELIVERY_TRICKS)
DEALERS_TRICKS = (Trick.PREPROCESSING, Trick.UNSIGNED_PREPROCESSING)


@dataclasses.dataclass(frozen=True)
class Orders:
    one_in: int = 0  # requests; 0 for none
    tricks: tuple[Trick, ...] = SIGNED_TRICKS

    @property
    def signs_its_lies(self) -> bool:
        return set(self.tricks) <= set(SIGNED_TRICKS)

    @property
    def only_drops(self) -> bool:
        """Then no check ever fails: it is one more member that gives work up."""
        return set(self.tricks) <= {Trick.ACCUSATION, Trick.DESERTION}
