"""The results of all checks."""

from collections import Counter, defaultdict
from collections.abc import Callable

import numpy as np
from numpy.typing import ArrayLike


class Tally:
    """Sample counts, violation counts and examples by the name of the check, and other figures."""

    def __init__(self) -> None:
        self.samples: Counter[str] = Counter()
        self.violations: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = defaultdict(list)
        self.figures: dict[str, object] = {}

    def add_result(self, name: str, is_violation: object, example: object) -> None:
        self.samples[name] += 1
        if is_violation:
            self.violations[name] += 1
            self.examples[name].append(str(example))

    def add_array(self, name: str, is_sample: ArrayLike, is_violation: ArrayLike,
                  describe_index: Callable[..., str]) -> None:
        samples, violations = np.broadcast_arrays(is_sample, is_violation)
        self.samples[name] += int(np.count_nonzero(samples))
        if len(indexes := np.argwhere(samples & violations)):
            self.violations[name] += len(indexes)
            self.examples[name].append(f"{describe_index(*indexes[0])} count={len(indexes)}")

    def merge_tally(self, other: "Tally") -> None:
        self.samples.update(other.samples)
        self.violations.update(other.violations)
        for name, examples in other.examples.items():
            self.examples[name] += examples
