# A plane never came back after its interface was deleted and made again

Found by a model that tested the operator's tools and had written none of them.

**How it showed.** The interface had its old name and address, and routes stayed on one plane until the processes restarted.

**Cause.** A socket is bound to an interface's number, and so is its membership of a multicast group. The new interface had another.

**Fix.** Once a second a process looks up which interface has each plane's address. When that changes, it puts a new socket behind each descriptor
concerned, and joins its groups again.

**Cost.** One list of the host's interfaces a second, off the media's thread, in a process beyond loopback.

**Test.** `test_a_plane_comes_back_when_its_interface_is_made_again` in `tests/app/launch/two_networks.py`.

**What went wrong on the way.** Binding the old socket to the new interface would be simpler, but needs `CAP_NET_RAW`.
