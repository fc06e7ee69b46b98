"""A lone dealer who tests guessed prompts against the time that its host's work takes.

It holds the master seed, so it can rehearse the whole attempt for any guess, with the very words
that the hosts would open. It floods its host with `Ready`, and each gap in the answers is one
exchange's work. The guess whose rehearsal varies most like those gaps is the prompt.
"""

import socket
import ssl
import time
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import median_filter

from blindpair.base.codec import Message, encode
from blindpair.base.signing import Signer
from blindpair.model.model import Model
from blindpair.mpc.dealer import Chunk
from blindpair.mpc.job import Side
from blindpair.net.links import split_address
from blindpair.net.tls import make_context
from blindpair.protocol.committee_messages import (
    Hello,
    Preprocessing,
    Ready,
    Stop,
    Want,
    decode_from_host,
)
from blindpair_lab.bench.committee import Committee

Seconds = NDArray[np.float64]

_PROBES_IN_FLIGHT = 32
_OVERHEAD_S = 1e-4  # of a real host's links, for each exchange
_SHARED_COST, _MISSING_COST = 0.5, 0.6
_OUTLIER = 0.15  # a larger change in an exchange's time is put down to the machine's other work


class Observed(NamedTuple):
    answered_at_s: Seconds  # every `Want`
    asked_at_s: Seconds  # those that asked for more, and last the `Stop`


class Rehearsed(NamedTuple):
    work_s: Seconds  # host A's, in each exchange
    asked_in: list[int]  # the exchanges after which it asked for more


def probe(address: str, signer: Signer, manifest: bytes, chunks: Sequence[Chunk]) -> Observed:
    """Deals honestly to the host at `address`, while it keeps the host answering."""
    frames = [_framed(Preprocessing(manifest, chunk)) for chunk in chunks]
    ready = _framed(Ready(manifest))
    answered_at_s: list[float] = []
    asked_at_s: list[float] = []
    sent = 0
    with (
        socket.create_connection(split_address(address), timeout=30) as plain,
        make_context(signer, server=False).wrap_socket(plain) as connection,
    ):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(_framed(Hello(is_partner=False)))
        for _ in range(_PROBES_IN_FLIGHT):
            connection.sendall(ready)
        for at_s, message in _arrivals(connection):
            if isinstance(message, Stop):
                return Observed(np.array(answered_at_s), np.array([*asked_at_s, at_s]))
            if not isinstance(message, Want):
                continue
            answered_at_s.append(at_s)
            if message.limit > sent:
                asked_at_s.append(at_s)
                connection.sendall(b"".join(frames[sent : message.limit]))
                sent = message.limit
            else:
                connection.sendall(ready)
    raise ConnectionError("the host hung up before the answer's end")


def _framed(message: Message) -> bytes:
    return len(data := encode(message)).to_bytes(4) + data


def _arrivals(connection: ssl.SSLSocket) -> Iterator[tuple[float, object]]:
    """A host writes each small frame as one TLS record."""
    while frame := connection.recv(2**14):
        yield time.monotonic(), decode_from_host(frame[4:])


def rehearse(model: Model, prompt: str, seed: int, max_tokens: int, master: bytes) -> Rehearsed:
    committee = Committee(model, 1)
    request = committee.ask(prompt, seed, max_tokens, master=master)
    used_ns, fed = [committee.core_ns["host", Side.A]], []
    while committee.exchange():
        used_ns.append(committee.core_ns["host", Side.A])
        fed.append(request.fed[Side.A])
    return Rehearsed(np.diff(used_ns) / 1e9, np.flatnonzero(np.diff(fed)).tolist())


def by_exchange(
    observed: Observed, work_s: Seconds, asked_in: list[int], exchanges_a_token: int
) -> Seconds:
    """Each guess's correlation with the gaps. `work_s` is (guesses, repeats, exchanges)."""
    usual_s = np.median(work_s, (0, 1))
    # The host's requests for more are at known exchanges, so each stretch is aligned by itself.
    cuts = np.searchsorted(observed.answered_at_s, observed.asked_at_s[1:-1])
    stretches = np.split(np.diff(observed.answered_at_s), cuts)

    def align(expected_s: Seconds) -> Seconds:
        parts = np.split(expected_s, np.add(asked_in, 1))
        return np.concatenate(list(map(_aligned, stretches, parts)))

    # The host's machine is not the dealer's, so learn its speed at each kind of exchange.
    longest = len(usual_s) // 4
    gaps_s = np.sort(np.concatenate(stretches))[-longest:]
    first_guess = np.median(gaps_s) / np.median(np.sort(usual_s)[-longest:] + _OVERHEAD_S)
    seen_s = align((usual_s + _OVERHEAD_S) * first_guess)
    kinds = np.arange(len(usual_s)) % exchanges_a_token
    for _ in range(2):
        by_kind = [(seen_s / usual_s)[kinds == kind] for kind in range(exchanges_a_token)]
        slower = [np.nanmedian(np.append(ratios, 1)) for ratios in by_kind]
        expected_s = usual_s * np.array(slower)[kinds]
        seen_s = align(expected_s)
    is_seen = ~np.isnan(seen_s)
    seen = np.log(seen_s / expected_s)[is_seen]
    rehearsed = np.log(work_s / usual_s)[..., is_seen]
    return _correlations(_steadied(seen), _steadied(rehearsed).mean(1))


def by_chunk(observed: Observed, work_s: Seconds, asked_in: list[int]) -> Seconds:
    """The same for the coarser clock that no host can take away: when it asks for more."""
    rehearsed = np.diff(np.median(work_s, 1).cumsum(1)[:, asked_in])
    seen = np.diff(observed.asked_at_s[1:-1])
    usual = rehearsed.mean(0)
    return _correlations(_steadied(np.log(seen.clip(1e-6) / usual)), np.log(rehearsed / usual))


def _aligned(gaps_s: Seconds, expected_s: Seconds) -> Seconds:
    """The gap that best fits each exchange, in order. NaN where it has none to itself.

    `costs[n, j]` is the least misfit of `n` exchanges to the first `j` gaps, which may be skipped.
    """
    gaps_s = gaps_s[np.sort(np.argsort(-gaps_s)[: len(expected_s) * 3 // 2])]
    costs = np.zeros((len(expected_s) + 1, len(gaps_s) + 1))

    def options(n: int) -> Seconds:
        """By gap: exchange `n - 1` has it alone, shares it with the one before, or has none."""
        misfits = np.abs(np.log(gaps_s / expected_s[max(n - 2, 0) : n][::-1].cumsum()[:, None]))
        alone = costs[n - 1, :-1] + misfits[0]
        shared = costs[max(n - 2, 0), :-1] + misfits[-1] + _SHARED_COST
        return np.stack([alone, shared, costs[n - 1, 1:] + _MISSING_COST])

    for n in range(1, len(costs)):
        costs[n] = np.minimum.accumulate(np.append(n * _MISSING_COST, options(n).min(0)))
    seen_s = np.full(len(expected_s), np.nan)
    n = len(expected_s)
    gaps = int(costs[n].argmin())
    while n > 0 and gaps:
        option = options(n)[:, gaps - 1].argmin()
        if option == 0:
            seen_s[n - 1] = gaps_s[gaps - 1]
        n -= 2 if option == 1 else 1
        gaps = int(costs[n, : gaps + int(option == 2)].argmin())
    return seen_s


def _steadied(ratios: Seconds) -> Seconds:
    """Takes out the machine's changes of speed."""
    steady: Seconds = ratios - median_filter(ratios, 5, axes=(ratios.ndim - 1,))
    return steady.clip(-_OUTLIER, _OUTLIER)


def _correlations(seen: Seconds, rehearsed: Seconds) -> Seconds:
    correlations: Seconds = np.corrcoef(seen, rehearsed - rehearsed.mean(0))[0, 1:]
    return correlations
