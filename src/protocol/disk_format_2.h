#pragma once

#include "base/bytes.h"
#include "protocol/identifiers.h"

namespace cirrus {

// Marks the directory of a log or an engine of disk format 1 or 2, whose values have no headers.
inline constexpr std::string_view kPlainValuesFileName = "plain-values";

// Turns the plain values in an entry of `stream`, from a log of disk format 1 or 2, into
// StoredValues. It leaves an undecodable `payload` for its reader to report.
void add_value_headers(StreamId stream, Bytes& payload);

}  // namespace cirrus
