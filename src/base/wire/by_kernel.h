// What a runtime does to a batch that a kernel has forwarded, before its machine sees it.
#pragma once

#include "base/wire/trunk.h"

namespace fabric::wire {

// No gate has seen the stamps, so their confirmation is withheld: the router sends it apart. A `copy` is one
// that this process's own kernel has sent on already.
void mark_by_kernel(MutableBytes batch, std::size_t segment, bool copy);

}  // namespace fabric::wire
