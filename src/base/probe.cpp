#include "base/probe.h"

namespace cirrus {

// The linker defines these symbols at the bounds of the probe section.
[[gnu::weak]] extern Probe first_probe asm("__start_cirrus_probes");
[[gnu::weak]] extern Probe end_probe asm("__stop_cirrus_probes");

std::span<Probe> get_probes() { return {&first_probe, &end_probe}; }

}  // namespace cirrus
