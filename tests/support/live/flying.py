"""Check a live mesh's record against the promises."""

from frostline.testbed.live import LiveMesh
from tests.support.commands import told_in_json


def assert_promises_kept(mesh: LiveMesh) -> None:
    findings = told_in_json("check", mesh.run, "--jobs", 1)
    assert findings["kept"], findings
    assert [promise["verdict"] for promise in findings["promises"][:4]] == ["kept"] * 4
