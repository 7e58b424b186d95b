#include "bench/snapshot/snapshot_key.h"

#include <link.h>
#include <nettle/sha2.h>
#include <sys/auxv.h>

#include <cstdlib>
#include <fstream>
#include <span>
#include <string>
#include <vector>

namespace curlew {
namespace {

/// Returns an empty view if `object` has no build ID.
ByteView find_build_id(const dl_phdr_info& object) {
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) {
      continue;
    }
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
    const auto* start = reinterpret_cast<const std::uint8_t*>(object.dlpi_addr + segment.p_vaddr);
    ByteReader reader({start, segment.p_memsz});
    const auto read_padded_bytes = [&](std::size_t size) {
      const ByteView bytes = reader.read_bytes(size);
      const std::size_t offset = segment.p_memsz - reader.get_remaining_size();
      std::ignore = reader.read_bytes(-offset % std::max<std::size_t>(segment.p_align, 4));
      return bytes;
    };
    while (reader.get_remaining_size() > 0 && !reader.has_failed()) {
      const auto name_size = reader.read_number<std::uint32_t>();
      const auto value_size = reader.read_number<std::uint32_t>();
      const auto type = reader.read_number<std::uint32_t>();
      const std::string_view name = view_as_text(read_padded_bytes(name_size));
      const ByteView value = read_padded_bytes(value_size);
      if (type == NT_GNU_BUILD_ID && name.starts_with(ELF_NOTE_GNU)) {
        return value;
      }
    }
  }
  return {};
}

Result<Bytes> list_build_ids() {
  std::vector<dl_phdr_info> objects;
  ::dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* output) {
        static_cast<std::vector<dl_phdr_info>*>(output)->push_back(*object);
        return 0;
      },
      &objects);
  if (objects.front().dlpi_addr != 0) {
    return make_failure("the program is position-independent");
  }
  Bytes build_ids;
  for (const dl_phdr_info& object : objects) {
    if (object.dlpi_addr != 0 && object.dlpi_addr == ::getauxval(AT_SYSINFO_EHDR)) {
      continue;  // The kernel's vDSO computes no result.
    }
    const ByteView build_id = find_build_id(object);
    if (build_id.empty()) {
      return make_failure("{} has no build ID",
                          *object.dlpi_name != '\0' ? object.dlpi_name : "the program");
    }
    ByteWriter(build_ids).write_sized_bytes(build_id);
  }
  return build_ids;
}

/// Initialized before main(), because a later dlopen() of a resolver changes no result.
const Result<Bytes> initial_build_ids = list_build_ids();

Result<std::string> read_processor_features() {
  std::ifstream file("/proc/cpuinfo");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("flags") || line.starts_with("Features")) {
      // The tunables can hide features from libm.
      const char* const tunables = std::getenv("GLIBC_TUNABLES");
      return line + (tunables != nullptr ? tunables : "");
    }
  }
  return make_failure("/proc/cpuinfo lists no processor features");
}

}  // namespace

Result<SnapshotKey> compute_snapshot_key(ByteView inputs) {
  CURLEW_RETURN_IF_ERROR(initial_build_ids);
  CURLEW_ASSIGN_OR_RETURN(const std::string features, read_processor_features());
  Bytes prefix;
  ByteWriter writer(prefix);
  writer.write_sized_bytes(*initial_build_ids);
  writer.write_string(features);

  sha256_ctx context{};
  sha256_init(&context);
  sha256_update(&context, prefix.size(), prefix.data());
  sha256_update(&context, inputs.size(), inputs.data());
  SnapshotKey key{};
  sha256_digest(&context, key.size(), key.data());
  return key;
}

}  // namespace curlew
