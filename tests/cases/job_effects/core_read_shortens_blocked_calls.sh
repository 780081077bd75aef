#!/bin/bash
# Three threads are blocked: in recvmsg with MSG_WAITALL and a control buffer, in recv with SO_RCVLOWAT, and in an
# io_uring_enter that submits one request and waits for it. A read of `core` must end none of these calls.
. "$CASE_COMMON"
trigger=1
compile_c program -g << 'END'
#include <linux/io_uring.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int create_socket_with_byte(void) { int sockets[2]; socketpair(AF_UNIX, SOCK_STREAM, 0, sockets); write(sockets[1], "x", 1); return sockets[0]; }
void* receive_message(void* argument) {
  char data[100], control[64];
  struct msghdr message = {.msg_iov = &(struct iovec){data, sizeof data}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  return (void*)(long)dprintf(1, "recvmsg returned %zd of 100;\n", recvmsg(create_socket_with_byte(), &message, MSG_WAITALL));
}
void* receive_above_watermark(void* argument) {
  char data[100];
  int descriptor = create_socket_with_byte();
  setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &(int){sizeof data}, sizeof(int));
  return (void*)(long)dprintf(1, "recv returned %zd of 100;\n", recv(descriptor, data, sizeof data, 0));
}
void* wait_for_completion(void* argument) {
  struct io_uring_params parameters = {0};
  int ring = syscall(SYS_io_uring_setup, 1, &parameters), descriptors[2];
  if (ring < 0 || pipe(descriptors)) return 0;
  char* queue = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  struct io_uring_sqe* request = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  *request = (struct io_uring_sqe){.opcode = IORING_OP_POLL_ADD, .fd = descriptors[0], .poll_events = POLLIN};
  *(unsigned*)(queue + parameters.sq_off.tail) = 1;
  syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0);
  return (void*)(long)dprintf(1, "io_uring_enter returned with %u completions;\n", *(unsigned*)(queue + parameters.cq_off.tail));
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, receive_message, 0);
  pthread_create(&thread, 0, receive_above_watermark, 0);
  pthread_create(&thread, 0, wait_for_completion, 0);
  for (;;) pause();
}
END
start_job 1 ./program > program.log
start_session
wait_until_idle
run_command bash -c "tgfs read jobs/job/0/$( ((trigger)) && echo core || echo thread_stacks) > content"
sleep 0.5
expect_equal 'ended calls' '' "$(< program.log)"
