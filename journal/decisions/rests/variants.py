"""The ways that lost, in ../what-a-rest-does-to-running-attempts.md: variants.py WAY SEED..."""

import sys
from collections.abc import Collection
from random import Random

from blindpair.gateway.rests import Rests
from blindpair_lab.bench.rests import Load, Peak


class EndsAtOnce(Rests):
    def _may_return(self, _key: bytes, _members: Collection[bytes], _now_s: float) -> bool:
        return False


class AlwaysWaits(Rests):
    """Even for an attempt that the verdict is sure to end."""

    def _may_return(self, key: bytes, _members: Collection[bytes], now_s: float) -> bool:
        return super()._may_return(key, (), now_s)


class RunsOn(Rests):
    """Only a convict loses its attempts."""

    def _may_return(self, key: bytes, _members: Collection[bytes], _now_s: float) -> bool:
        return key not in self._directory.verdicts


class DealersRunOn(Rests):
    """Whoever is out loses only the attempts that it hosts."""

    def _may_return(self, key: bytes, members: Collection[bytes], now_s: float) -> bool:
        return key in list(members)[2:] or super()._may_return(key, members, now_s)


class ConvictsDealOn(Rests):
    """A convict stands in for one dealer in a failed check, so its hosts keep their voice."""

    def _may_return(self, key: bytes, members: Collection[bytes], now_s: float) -> bool:
        is_convict = key in self._directory.verdicts and key in list(members)[2:]
        return is_convict or super()._may_return(key, members, now_s)


if __name__ == "__main__":
    way = {each.__name__: each for each in (Rests, *Rests.__subclasses__())}[sys.argv[1]]
    for seed in map(int, sys.argv[2:]):
        sys.stdout.write(f"{way.__name__} {seed} {Peak(Load(), Random(seed), way).play()}\n")
