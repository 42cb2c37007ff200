"""The round of pages that stay open. journal/page-round.md has its rules and their proof."""
