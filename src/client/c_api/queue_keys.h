#pragma once

// The special keys of queues. docs/queues.md has their format.

#include "client/transaction.h"

namespace cirrus::c_api {

inline constexpr BytesView kSkipClaimedKey = "\xff\xff/transaction/skip_claimed";
inline constexpr BytesView kClaimWaitKey = "\xff\xff/transaction/claim_wait_ms";

Status write_skip_claimed_key(Transaction& transaction, BytesView value);
Status write_claim_wait_key(Transaction& transaction, BytesView value);

}  // namespace cirrus::c_api
