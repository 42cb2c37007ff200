import pytest

from micro import interpreter


@pytest.fixture
def micropython():
    if not interpreter.program():
        pytest.skip(interpreter.MISSING)
