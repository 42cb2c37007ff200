"""Turn the commands on a page of the manual into a script."""

import re
import sys

from tests.support.bench import free_radio


def script_of(page: str) -> str:
    blocks = re.findall(r"^```(sh|python)\n(.*?)^```$", page, re.MULTILINE | re.DOTALL)
    script = "".join(
        code if language == "sh" else f"'{sys.executable}' - <<'END'\n{code}END\n"
        for language, code in blocks
    )
    return re.sub(r"udp:\d+\b", free_radio(), script)
