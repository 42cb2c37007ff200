import pytest

from frostline.device.first_image import first_image
from tests.support.device.board import CONFIG, Board


@pytest.fixture
def board(tmp_path, monkeypatch):
    (tmp_path / "flash").write_bytes(first_image(CONFIG))
    board = Board(tmp_path, monkeypatch)
    with board.stack:
        yield board
