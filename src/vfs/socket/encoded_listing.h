// The entries of a ListRequest::Reply, which are encoded only as the client reads them.
#pragma once

#include "base/common/chunked_content.h"
#include "base/sets/listing.h"

namespace tgfs {

// Returns the encoded reply. It keeps `listing`, and takes little more memory.
ChunkedContent encode_listing(Listing listing);

}  // namespace tgfs
