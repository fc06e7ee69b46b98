"""Made-up time. Each process is an event loop of its own, and one scheduler runs them all.

Computing takes no time, and the clock jumps to whatever is due next. Nothing here depends on an
object's address, so the same calls always run in the same order.
"""

import asyncio
import heapq
import itertools
from collections import deque
from collections.abc import Callable, Coroutine
from contextvars import Context, copy_context
from typing import Any, Self, cast

THREAD_S = 0.05  # what a job on another thread is taken to last
_LEAST_WAIT_S = 1e-6  # otherwise a loop that sleeps until a rounded time would never get there

_task_numbers = itertools.count()


class Call:
    __slots__ = ("arguments", "context", "function", "process")

    def __init__(
        self,
        process: "Process",
        function: Callable[..., object],
        arguments: tuple[Any, ...],
        context: Context | None,
    ) -> None:
        self.process, self.arguments = process, arguments
        self.function: Callable[..., object] | None = function
        self.context = copy_context() if context is None else context

    def cancel(self) -> None:
        self.function, self.arguments = None, ()


class Scheduler:
    def __init__(self) -> None:
        self.now_s = 0.0
        self.ready: deque[Call] = deque()
        self._timers: list[tuple[float, int, Call]] = []
        self._order = itertools.count()
        self.errors: list[tuple[str, BaseException]] = []  # that escaped, by process
        self.nature = self.current = Process(self, "nature")  # never paused or killed

    def set_timer(self, at_s: float, call: Call) -> None:
        at_s = max(at_s, self.now_s + _LEAST_WAIT_S)
        heapq.heappush(self._timers, (at_s, next(self._order), call))

    def run(self, scenario: Coroutine[Any, Any, None]) -> None:
        task = self.nature.create_task(scenario)
        while not task.done():
            if self.ready:
                call = self.ready.popleft()
            else:
                self.now_s, _, call = heapq.heappop(self._timers)
            if call.function is not None:
                self._run(call, call.function)
        task.result()

    def _run(self, call: Call, function: Callable[..., object]) -> None:
        process = call.process
        if not process.is_awake:
            process.backlog.append(call)
            return
        if process is not self.current or asyncio._get_running_loop() is None:
            self.current = process
            asyncio._set_running_loop(cast(asyncio.AbstractEventLoop, process))
        try:
            call.context.run(function, *call.arguments)
        except Exception as error:
            self.errors.append((process.name, error))


class _Task(asyncio.Task[Any]):
    """asyncio keeps tasks in sets, and cancels them in the order of their hashes."""

    _number: int

    def __new__(cls, *_: Any, **__: Any) -> Self:
        task = super().__new__(cls)
        task._number = next(_task_numbers)
        return task

    def __hash__(self) -> int:
        return self._number


class _Loop:
    """As much of an event loop as tasks, futures, timeouts and locks call."""

    def __init__(self, scheduler: Scheduler, name: str) -> None:
        self._scheduler, self.name = scheduler, name
        self._tasks: list[_Task] = []  # kept, since a killed process runs no `finally`

    def time(self) -> float:
        return self._scheduler.now_s

    def call_soon(self: Any, function: Any, *arguments: Any, context: Any = None) -> Any:
        self._scheduler.ready.append(call := Call(self, function, arguments, context))
        return call

    def call_at(self: Any, at_s: float, function: Any, *arguments: Any, context: Any = None) -> Any:
        self._scheduler.set_timer(at_s, call := Call(self, function, arguments, context))
        return call

    def call_later(self: Any, wait_s: Any, function: Any, *rest: Any, context: Any = None) -> Any:
        call = Call(self, function, rest, context)
        self._scheduler.set_timer(self._scheduler.now_s + wait_s, call)
        return call

    def create_future(self: Any) -> Any:
        return asyncio.Future(loop=self)

    def create_task(self: Any, coro: Any, *, name: Any = None, context: Any = None) -> Any:
        self._tasks.append(task := _Task(coro, loop=self, name=name, context=context))
        return task

    def run_in_executor(self, _: Any, function: Any, *arguments: Any) -> Any:
        async def work() -> Any:
            await asyncio.sleep(THREAD_S)
            return function(*arguments)

        return self.create_task(work())

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if error := context.get("exception"):
            self._scheduler.errors.append((self.name, error))

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return False


class Process(_Loop):
    """One run of a machine's program. What falls due while it is stopped waits in `backlog`."""

    def __init__(self, scheduler: Scheduler, name: str) -> None:
        super().__init__(scheduler, name)
        self.is_awake = self.is_alive = True
        self.backlog: list[Call] = []
        self.on_death: dict[object, Callable[[], None]] = {}  # what its kernel would clean up

    def pause(self) -> None:
        self.is_awake = False

    def resume(self) -> None:
        if self.is_alive:
            self.is_awake = True
            self._scheduler.ready.extend(self.backlog)
            self.backlog.clear()

    def kill(self) -> None:
        self.is_awake = self.is_alive = False
        for clean_up in list(self.on_death.values()):
            clean_up()
