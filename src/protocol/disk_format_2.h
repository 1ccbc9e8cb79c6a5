#pragma once

#include "base/bytes.h"
#include "protocol/identifiers.h"

namespace cirrus {

// Turns the plain values in an entry of `stream`, from a log of disk format 1 or 2, into
// StoredValues. It leaves an undecodable `payload` for its reader to report.
void add_value_headers(StreamId stream, Bytes& payload);

}  // namespace cirrus
