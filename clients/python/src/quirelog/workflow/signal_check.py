"""Finds the signals that a loser has taken, and whose result nothing has read. See journal/unread-signals.md."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .steps import Step


@dataclass(slots=True, eq=False)
class TakenSignal:
    description: str
    name: str
    reader_count: int = 1
    """The chains of tasks that it has reached, without those that ended in a loser."""
    race_end_step_count: int = 0
    """The run's count of steps when the race of the last such loser ended."""


class SignalCheck:
    def __init__(self) -> None:
        self.step_count = 0
        self.current_signal: TakenSignal | None = None
        """The signal that this turn delivers."""
        self._unread_signals_by_name: dict[str, list[TakenSignal]] = {}
        self._has_new_wait = False

    def note_step_start(self, name: str) -> int:
        """Returns the step's ordinal. Code that begins a step has acted on the signal of its turn."""
        self.current_signal = None
        self._has_new_wait = self._has_new_wait or name in self._unread_signals_by_name
        self.step_count += 1
        return self.step_count - 1

    def end_turn(self, steps: Iterable["Step"], continues_as_new: bool) -> str | None:
        """Returns the reason to pause if one of `steps` or the next run misses a signal. Each signal is reported once."""
        signal, needs_check = self.current_signal, self._has_new_wait or continues_as_new
        self.current_signal, self._has_new_wait = None, False
        if signal and signal.reader_count <= 0:
            self._unread_signals_by_name.setdefault(signal.name, []).append(signal)
        elif not needs_check:
            return None
        reasons = [
            self._take_missed_signals(step.key[1], step.ordinal, str(step))
            for step in steps
            if step.key[1] in self._unread_signals_by_name and step.takes_signal() and not step.is_suspended
        ]
        if continues_as_new:
            names = list(self._unread_signals_by_name)
            reasons += [self._take_missed_signals(name, self.step_count, "the next run") for name in names]
        return next(filter(None, reasons), None)

    def _take_missed_signals(self, name: str, wait_ordinal: int, wait_description: str) -> str | None:
        """A wait that began before the end of the race was concurrent with the loser, so it misses nothing."""
        signals = [signal for signal in self._unread_signals_by_name.pop(name) if signal.reader_count <= 0]
        if other_signals := [signal for signal in signals if wait_ordinal < signal.race_end_step_count]:
            self._unread_signals_by_name[name] = other_signals
        signal = next((signal for signal in signals if wait_ordinal >= signal.race_end_step_count), None)
        if signal is None:
            return None
        return (
            f"{signal.description} was taken by a loser of asyncio.wait, as_completed or gather and nothing has read it, "
            f"so {wait_description} would miss it; keep the loser's task and await it again"
        )
