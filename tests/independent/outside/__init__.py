"""The check with foreign streams, IS-05, fallbacks, bookings and twins in its load."""
