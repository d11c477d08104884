"""A check of docs/guarantees.md, written from the manual alone, without reading the source."""
