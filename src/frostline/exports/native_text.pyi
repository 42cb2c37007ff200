import numpy as np
from numpy.typing import NDArray

def without_zeros(padded: NDArray[np.uint8]) -> bytes: ...
