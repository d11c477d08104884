# A full host
