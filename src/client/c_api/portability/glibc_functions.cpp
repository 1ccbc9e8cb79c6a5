// The symbols that glibc 2.17 lacks, and that our code or Debian's static libraries use. They are
// private to libfdb_c.so, which uses them with every glibc.

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/single_threaded.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <span>

namespace {

struct UnwindTableSearch {
  uintptr_t code_address = 0;
  uintptr_t table_address = 0;
};

// A callback of dl_iterate_phdr(). Returns 1 for the object that contains the code address.
int find_unwind_table(dl_phdr_info* object, size_t /*size*/, void* parameter) {
  auto& search = *static_cast<UnwindTableSearch*>(parameter);
  const std::span segments(object->dlpi_phdr, object->dlpi_phnum);
  const uintptr_t offset = search.code_address - object->dlpi_addr;
  const auto contains_code = [offset](const auto& segment) {
    return segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz;
  };
  if (std::ranges::none_of(segments, contains_code)) return 0;
  for (const auto& segment : segments) {
    if (segment.p_type != PT_GNU_EH_FRAME) continue;
    search.table_address = object->dlpi_addr + segment.p_vaddr;
  }
  return 1;
}

// On 64-bit Linux, glibc's `struct stat` and `struct stat64` are the kernel's structure.
int call_fstatat(int descriptor, const char* path, void* attributes, int flags) {
  return static_cast<int>(syscall(SYS_newfstatat, descriptor, path, attributes, flags));
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-*-name,readability-identifier-naming)
extern "C" {

// libstdc++ omits atomic instructions while this is true. The library always has several threads.
char __libc_single_threaded = 0;

// libgcc's unwinder reads only dlfo_eh_frame.
int _dl_find_object(void* address, dl_find_object* result) noexcept {
  UnwindTableSearch search{.code_address = reinterpret_cast<uintptr_t>(address)};
  if (dl_iterate_phdr(find_unwind_table, &search) == 0) return -1;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  *result = {.dlfo_eh_frame = reinterpret_cast<void*>(search.table_address)};
  return 0;
}

// The kernel never returns a part of up to 256 bytes.
int getentropy(void* buffer, size_t byte_count) {
  const ssize_t result = TEMP_FAILURE_RETRY(syscall(SYS_getrandom, buffer, byte_count, 0));
  if (result == static_cast<ssize_t>(byte_count)) return 0;
  if (result >= 0) errno = EIO;
  return -1;
}

pid_t gettid() noexcept { return static_cast<pid_t>(syscall(SYS_gettid)); }

int stat(const char* path, struct stat* attributes) noexcept {
  return call_fstatat(AT_FDCWD, path, attributes, 0);
}

int lstat(const char* path, struct stat* attributes) noexcept {
  return call_fstatat(AT_FDCWD, path, attributes, AT_SYMLINK_NOFOLLOW);
}

int fstat(int descriptor, struct stat* attributes) noexcept {
  return call_fstatat(descriptor, "", attributes, AT_EMPTY_PATH);
}

int fstat64(int descriptor, struct stat64* attributes) noexcept {
  return call_fstatat(descriptor, "", attributes, AT_EMPTY_PATH);
}

int statx(int directory, const char* path, int flags, unsigned int mask,
          struct statx* attributes) noexcept {
  return static_cast<int>(syscall(SYS_statx, directory, path, flags, mask, attributes));
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-*-name,readability-identifier-naming)
