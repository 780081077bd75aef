// The responses follow the format strings of src/ras/client_support.cc in NCCL 2.24.3 and 2.28.9.
#include "provider/communication/nccl_report.h"

#include <gmock/gmock.h>

namespace tgfs::communication {
namespace {

using evidence::NcclOutlier;
using testing::ElementsAre;
using enum NcclOutlier::Kind;

constexpr std::string_view kResponse = R"(OK
NCCL version 2.28.9 compiled with CUDA 13.0
CUDA runtime version 13000, driver version 13000

Job summary
===========

  Nodes  Processes         GPUs  Processes     GPUs
(total)   per node  per process    (total)  (total)
      2          4            1          8        8

Communicators... (0.00s)
=============

Group     Comms     Nodes     Ranks     Ranks     Ranks    Status  Errors
    #  in group  per comm  per node  per comm  in group
    0         1         2       3-4         8         7   RUNNING  INCOMPLETE,MISMATCH
    1         2         1         4         4         8     ABORT   ERROR

Errors
======

INCOMPLETE
  Missing communicator data from 1 job process
  Process 77 on node 10.0.0.2 managing GPU 3 (NVML 7)

#0-0 (00000000000000ab) INCOMPLETE
  Missing communicator data from 1 rank
  Rank 7 -- GPU 3 managed by process 77 on node 10.0.0.2

#1-1 (00000000000000cd) ERROR
  Asynchronous error on 1 rank
  Rank 1 reported System error -- GPU 1 managed by process 75 on node 10.0.0.2

Warnings
========

#0-0 (00000000000000ab) MISMATCH
  Communicator ranks have different status
  6 ranks have status RUNNING
  Rank 1 has status ABORT -- GPU 1 managed by process 11 on node fd00::1

  Communicator ranks have different Broadcast operation counts
  6 ranks have not launched any operations
  Rank 0 has launched up to operation 1 -- GPU 0 managed by process 10 on node 10.0.0.1

  Communicator ranks have different AllReduce operation counts
  4 ranks have launched up to operation 6
  2 ranks have launched up to operation 5
  Rank 2 -- GPU 2 managed by process 12 on node 10.0.0.1
  Rank 3 -- [process information not found]
  Rank 0 has not launched any operations -- GPU 0 (NVML 4) managed by process 10 on node 10.0.0.1

)";

TEST(NcclReport, HasEachKindOfOutlier) {
  const evidence::NcclReport report = parse_nccl_report(kResponse);
  EXPECT_EQ(report.version, "2.28.9");
  EXPECT_EQ(report.unknown_reason, "");
  EXPECT_THAT(report.communicators,
              ElementsAre(evidence::NcclCommunicators{1, 8, "RUNNING", "INCOMPLETE,MISMATCH"},
                          evidence::NcclCommunicators{2, 4, "ABORT", "ERROR"}));
  const std::string world = "00000000000000ab";
  EXPECT_THAT(report.outliers,
              ElementsAre(NcclOutlier{"77@10.0.0.2", kUnresponsive},
                          NcclOutlier{"75@10.0.0.2", kFailed, "00000000000000cd", "System error"},
                          NcclOutlier{"11@fd00::1", kOtherStatus, world, "ABORT"},
                          NcclOutlier{"10@10.0.0.1", kLeading, world, "Broadcast", 1, 0},
                          NcclOutlier{"12@10.0.0.1", kLagging, world, "AllReduce", 5, 6},
                          NcclOutlier{"10@10.0.0.1", kLagging, world, "AllReduce", 0, 6}));
  const evidence::Communication communication{.nccl = report};
  EXPECT_EQ(evidence::parse_communication(format_communication(communication)), communication);
}

TEST(NcclReport, OtherTextIsUnknown) {
  for (const std::string_view response :
       {std::string_view(), std::string_view("HTTP/1.1 400\r\n"), kResponse.substr(0, 600)})
    EXPECT_THAT(parse_nccl_report(response).unknown_reason, testing::HasSubstr("unknown format"));
}

TEST(NcclReport, LimitKeepsTheProcessThatLagsMostOften) {
  std::string response = "Warnings\n";
  for (int index = 0; index < 1000; ++index) {
    response += fmt::format(
        "#0-{0} ({0:016x}) MISMATCH\n  Communicator ranks have different collective operation counts\n"
        "  7 ranks have launched up to operation 6\n"
        "  Rank 2 has launched up to operation 5 -- GPU 0 managed by process {1} on node 10.0.0.1\n\n",
        index, std::min(index, 998));
  }
  const evidence::NcclReport report = parse_nccl_report(response);
  ASSERT_EQ(report.outliers.size(), kMaxNcclOutlierCount);
  EXPECT_EQ(report.outliers.front().process_id, "998@10.0.0.1");
  EXPECT_EQ(report.unknown_reason, "256 of 1000 outliers are listed");
}

}  // namespace
}  // namespace tgfs::communication
