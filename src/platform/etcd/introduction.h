// Finds the member from which a learner starts.
//
// A new etcd asks the other members for their list and their versions one after another. It waits for each one that is
// silent, and dies if the first list that it gets is out of date. So all of them are asked here first, at the same
// time, and etcd is then allowed to ask only one that gave a good answer.
#pragma once

#include <boost/asio/io_context.hpp>

#include "env/consensus.h"
#include "platform/etcd/etcd_folder.h"

namespace driftwell {

struct Introduction {
  std::string address;              // Of a member that knows the learner as one that has never started.
  std::vector<EtcdMember> members;  // Its list.
};

// Asks the other `members` again and again, through the gate's sockets in `folder`, until one answers well or the
// context stops. `done` runs at most once, on the context's thread.
void seek_introduction(boost::asio::io_context& context, const EtcdFolder& folder, const EtcdMember& learner,
                       const std::vector<EtcdMember>& members, std::function<void(Introduction)> done);

}  // namespace driftwell
