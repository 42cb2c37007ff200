"""The rules. Each public function of these modules is one, and is applied to the record of every season.

A rule yields a pair for each case that it tries: whether the case holds, and a line that describes it.
"""

from checks.rules import archive, decoding, saving, sealing, standing, testbed

RULES = {
    name: function
    for module in (testbed, saving, decoding, archive, sealing, standing)
    for name, function in vars(module).items()
    if getattr(function, "__module__", None) == module.__name__ and not name.startswith("_")
}
