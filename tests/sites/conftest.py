import pytest

from tests.support.sites.camp import ONE, Camp


@pytest.fixture
def camp(tmp_path, monkeypatch) -> Camp:
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE)
    return camp
