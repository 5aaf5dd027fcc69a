#pragma once

#include "client/sites/nearby_sites.h"
