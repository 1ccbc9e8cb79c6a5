#pragma once

// Three keys, each derived from the previous one with HMAC-SHA256: the user's key, the key of one
// backup, and the key of one object. A cluster knows only that of its backup.

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus::backup {

inline constexpr size_t kMaxKeyFileBytes = 4096;

// Returns the content of a key file without a byte order mark and surrounding white space, which
// editors add. Fails with invalid_argument if too little remains.
Result<Bytes> parse_user_key(BytesView file_content);

// Each returns an empty string for an empty key, which means no encryption.
Bytes derive_backup_key(BytesView user_key, uint64_t store_id);
Bytes derive_object_key(BytesView backup_key, BytesView unique_name);
// A public value by which a reader recognizes the right key.
Bytes derive_key_check(BytesView backup_key);

}  // namespace cirrus::backup
