"""Make a mote erase a reading for room."""


def erased_for_room(board):
    first = board.offer()
    for _ in range(15):
        board.seal()
        for _ in range(200):
            board.offer()
    assert not board.mote.source.is_sealed(first)
    return first
