"""Short runs of a small plant, each of which provokes one kind of trouble."""
