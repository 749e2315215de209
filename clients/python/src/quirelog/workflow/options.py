"""The values that steps take and return."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any, Generic, TypeVar

T_co = TypeVar("T_co", covariant=True)

_MILLISECOND = timedelta(milliseconds=1)


def convert_to_ms(name: str, duration: timedelta) -> int:
    """Rounds up, so that a timer is never early. A negative duration is 0."""
    if not isinstance(duration, timedelta):
        raise TypeError(f"{name} must be a datetime.timedelta, not {duration!r}")
    return max(0, -(-duration // _MILLISECOND))


def format_time(name: str, time: datetime) -> str:
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise TypeError(f"{name} must be a datetime with a time zone, not {time!r}")
    return time.astimezone(UTC).isoformat()


@dataclass(frozen=True, kw_only=True)
class RetryPolicy:
    """How a `run` step is retried. The default makes 25 attempts over at most about three hours."""

    max_attempts: int = 25
    """An attempt that a crash cut off does not count."""
    initial_backoff: timedelta = timedelta(seconds=1)
    """It doubles after each failure, and up to a quarter is taken off at random."""
    max_backoff: timedelta = timedelta(minutes=10)
    attempt_timeout: timedelta = timedelta(seconds=60)
    """An attempt that takes longer counts as failed."""

    def __post_init__(self) -> None:
        if not isinstance(self.max_attempts, int) or not 1 <= self.max_attempts < 1 << 32:
            raise ValueError(f"max_attempts must be an integer from 1 to 2**32 - 1, not {self.max_attempts!r}")
        if convert_to_ms("attempt_timeout", self.attempt_timeout) == 0:
            raise ValueError(f"attempt_timeout must be positive, not {self.attempt_timeout!r}")

    def encode(self) -> dict[str, Any]:
        return {
            "max_attempts": self.max_attempts,
            "initial_backoff_ms": convert_to_ms("initial_backoff", self.initial_backoff),
            "max_backoff_ms": convert_to_ms("max_backoff", self.max_backoff),
        }


@dataclass(frozen=True)
class Attempt:
    """One attempt of a `run` step."""

    idempotency_key: str
    """The same for all attempts of the step, across crashes and restores. Pass it to the called service."""
    number: int
    """Starts at 1. An attempt that a crash cut off is repeated with the same number."""


@dataclass(frozen=True)
class Schedule:
    """A cron expression in a time zone, for `Context.sleep_until_next`."""

    expression: str
    """`minute hour day month weekday`, optionally preceded by seconds. `L` is the last day of the month."""
    time_zone: str
    """An IANA name, such as `Europe/Oslo`."""
    jitter: timedelta = timedelta()
    """Each wake-up is delayed by a random time of at most this, so that many sessions do not wake at once."""


@dataclass(frozen=True)
class Signal(Generic[T_co]):
    """A signal that a workflow has taken. It is true whatever its payload."""

    payload: T_co
