# One process for a host

The figures are being taken.
