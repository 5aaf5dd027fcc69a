#pragma once

#include "client/transport/frame_buffer.h"
