// Preloaded into `fabric`, this moves the first 4 MiB of its code onto private huge pages.
#define _GNU_SOURCE
#include <errno.h>
#include <link.h>
#include <string.h>
#include <sys/mman.h>

enum { kHuge = 2 << 20, kMoved = 2 * kHuge };

static int remap(struct dl_phdr_info* program, size_t size, void* unused) {
  for (int i = 0; i < program->dlpi_phnum; ++i) {
    const ElfW(Phdr)* segment = &program->dlpi_phdr[i];
    if (segment->p_type != PT_LOAD || !(segment->p_flags & PF_X)) continue;
    void* code = (void*)((program->dlpi_addr + segment->p_vaddr) / kHuge * kHuge);
    char* room = mmap(0, kMoved + kHuge, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    void* copy = (void*)(((size_t)room + kHuge - 1) / kHuge * kHuge);
    madvise(copy, kMoved, MADV_HUGEPAGE);
    memcpy(copy, code, kMoved);
    mprotect(copy, kMoved, PROT_READ | PROT_EXEC);
    mremap(copy, kMoved, kMoved, MREMAP_FIXED | MREMAP_MAYMOVE, code);
  }
  return 1;
}

__attribute__((constructor)) static void start(void) {
  if (strcmp(program_invocation_short_name, "fabric") == 0) dl_iterate_phdr(remap, 0);
}
