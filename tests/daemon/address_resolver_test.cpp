#include "runtime/address_resolver.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

TEST(AddressResolver, reports_an_invalid_stored_address_without_throwing) {
  const AddressResolver resolver("127.0.0.010:1");
  EXPECT_TRUE(resolver.get_addresses().empty());
  EXPECT_NE(resolver.get_error().find("leading zeros"), std::string::npos);
}

}  // namespace
}  // namespace twinrender
