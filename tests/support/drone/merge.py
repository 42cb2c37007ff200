"""Merge archives in every order."""

import shutil
from itertools import permutations

from frostline.drone.merging.merge import merge_archives
from tests.support.drone.archives import SURVEY, stored

FILE = "archive.sqlite"


def in_every_order(paths, survey=SURVEY):
    """One at a time, and all at once. Returns one of the results."""
    results, path = [], paths[0].parents[1] / "merged" / FILE
    for order in permutations(paths):
        for steps in [[one] for one in order], [order]:
            shutil.rmtree(path.parent, ignore_errors=True)
            path.parent.mkdir()
            for others in steps:
                merge_archives(path, others, survey)
            results.append(stored(path))
    merge_archives(path, paths, survey)
    for result in results:
        assert result == stored(path)
    return path
