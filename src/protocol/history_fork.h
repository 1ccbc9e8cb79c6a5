#pragma once

#include "protocol/cluster_state.h"
