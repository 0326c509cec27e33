"""Decides which steps of a stage start, and on which cores. It does no I/O."""

from collections.abc import Iterator
from dataclasses import dataclass


@dataclass(frozen=True)
class Step:
    name: str
    command: str
    #: How many cores it has to itself. With none it runs on all, beside any other step of its stage.
    cores: int = 0
    #: Earlier steps that must pass first.
    needs: tuple[str, ...] = ("build",)
    #: Earlier steps that must end first, if they are run at all.
    after: tuple[str, ...] = ()


def with_needs(steps: list[Step], names: set[str]) -> set[str]:
    names = set(names)
    for step in reversed(steps):
        if step.name in names:
            names.update(step.needs)
    return names


class Schedule:
    """Starts each step as soon as it can, and earlier ones first. It is given the verdicts of earlier stages."""

    def __init__(self, steps: list[Step], cores: list[int], in_turn: bool, passed: dict[str, bool]) -> None:
        self.waiting, self.cores, self.in_turn, self.passed = list(steps), cores, in_turn, passed
        self.reserved: dict[Step, list[int]] = {}

    def start(self) -> Iterator[tuple[Step, list[int]]]:
        """The steps to start now, with their cores. A step whose need has failed fails too, and never starts."""
        for step in list(self.waiting):
            needs = [self.passed.get(name) for name in step.needs]
            free = [core for core in self.cores if not any(core in it for it in self.reserved.values())]
            has_room = len(free) >= min(step.cores, len(self.cores)) and not (self.in_turn and self.reserved)
            is_next = not any(it.name in step.after for it in (*self.waiting, *self.reserved))
            if False in needs:
                self.waiting.remove(step)
                self.passed[step.name] = False
            elif all(needs) and has_room and is_next:
                self.waiting.remove(step)
                self.reserved[step] = free[: step.cores]
                yield step, self.reserved[step] if step.cores and not self.in_turn else self.cores

    def end(self, step: Step, has_passed: bool) -> None:
        del self.reserved[step]
        self.passed[step.name] = has_passed
