# A ledger of frames

A busy survey's pages are cut by the relay that has the fewest frames left. This page counts where those frames go.
