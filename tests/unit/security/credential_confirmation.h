#pragma once

#include <gtest/gtest.h>

#include "node/lease_enforcer.h"
#include "simulator/world/process.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {

// Creates the file that `cirruskv credential confirm` does.
inline void confirm_credential(Process& node, rpc::CredentialId id) {
  SimulatedFileSystem file_system(node.get_device());
  const std::string name = fmt::format("{}{:016x}", node::kConfirmationFilePrefix, id);
  EXPECT_TRUE(file_system.open_file(name, OpenMode::truncate).is_ok());
}

}  // namespace cirrus::simulator
