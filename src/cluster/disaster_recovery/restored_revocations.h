#pragma once

// A cluster that is created again, or continues from old disks, lacks some revocations. The
// operator's `.revoked` file and the backup still have them.

#include <vector>

#include "rpc/transport.h"

namespace cirrus {

// Fails with invalid_argument if `ids` revokes the credential that `user` has.
Status check_not_revoked(const rpc::Credential& credential, const std::vector<uint64_t>& ids,
                         std::string_view user);

// Makes the cluster refuse the credentials `ids`, and returns how many of them were new to it. It
// needs a majority of `coordinators` or a confirmed credential, but no running generation. It fails
// with invalid_argument if the caller or a coordinator uses one of them. Without TLS it does
// nothing.
Task<Result<size_t>> restore_revocations(rpc::Transport& transport,
                                         std::vector<Address> coordinators,
                                         std::vector<uint64_t> ids);

}  // namespace cirrus
