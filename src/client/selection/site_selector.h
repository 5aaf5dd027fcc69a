#pragma once

#include "client/sites/site_selector.h"
