"""Which of a model's jobs this machine can run, and how fast its line carries them."""

from functools import cache

from blindpair.model.forms import AnyModel
from blindpair.model.model import Model
from blindpair.mpc.job import USUAL_POSITIONS, most_positions
from blindpair.mpc.replay import warm_up_for_long_jobs
from blindpair.mpc.sizes import KB, sizes_of
from blindpair.protocol.needs import MOST, Means
from blindpair.volunteer.capacity import USUAL_JOB
from blindpair.volunteer.memory import Lent, has_room_for_long_scripts


@cache  # A second count would take the scripts that the first one recorded for the model's own.
def means_for(
    model: AnyModel, lent: Lent | None, upload_bytes_per_s: float, download_bytes_per_s: float
) -> tuple[Means, ...]:
    """It records the scripts of long jobs, if they fit. Even a small machine can deal for those."""
    kinds = [False]
    has_long_jobs = (
        isinstance(model, Model) and most_positions(model.longest_prompt) > USUAL_POSITIONS
    )
    if has_long_jobs and (not lent or has_room_for_long_scripts(lent, model, USUAL_JOB)):
        warm_up_for_long_jobs(model)
        kinds.append(True)
    tables = {is_long: sizes_of(model, is_long=is_long) for is_long in kinds}
    memory_kb = min(MOST, max(0, lent.beside(model)) // KB) if lent else MOST
    up, down = (int(min(MOST, rate)) for rate in (upload_bytes_per_s, download_bytes_per_s))
    threads = lent.dealing_threads if lent else 1
    return tuple(
        Means(model.digest, is_long, sizes, memory_kb, threads, up, down)
        for is_long, sizes in tables.items()
    )
