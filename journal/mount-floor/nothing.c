// A file system that stores nothing, to measure what FUSE itself costs.
//
//   cc -O2 -pthread nothing.c -o nothing && sudo ./nothing DIR MODE [WORK_US]
//
// sleep  blocks in read                poll   as Vouch's reader does
// tick   poll, beside a 1 ms timer     uring  a thread for each processor (needs fuse.enable_uring)
// relay  poll; an idle-class thread on the program's processor sends the replies
// pair   relay, but the reader sleeps on that processor too
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/io_uring.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <time.h>
#include <unistd.h>

enum { ROOM = (1 << 20) + 4096 };
static int device, uring;
static long work_ns;
static _Atomic long nodes = 1;

static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}

static void pin(int cpu) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}

// Odd nodes are directories.
static struct fuse_attr attr(long node) { return (struct fuse_attr){.ino = node, .nlink = 1, .mode = node % 2 ? 040755 : 0100644}; }

static struct fuse_entry_out entry(long node) {
  return (struct fuse_entry_out){.nodeid = node, .entry_valid = 3600, .attr_valid = 3600, .attr = attr(node)};
}

// Returns the length of the answer, or a negated errno.
static int answer(struct fuse_in_header *in, void *args, void *out) {
  for (long until = work_ns ? now() + work_ns : 0; until && now() < until;) {}
  switch (in->opcode) {
  case FUSE_INIT:
    *(struct fuse_init_out *)out = (struct fuse_init_out){
        .major = 7, .minor = 38, .max_write = 1 << 20, .max_pages = 256, .max_background = 1024, .flags2 = uring << (41 - 32),
        .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES | FUSE_ATOMIC_O_TRUNC | FUSE_HANDLE_KILLPRIV_V2 | FUSE_INIT_EXT};
    return sizeof(struct fuse_init_out);
  case FUSE_LOOKUP:
  case FUSE_MKDIR:
    *(struct fuse_entry_out *)out = entry(in->opcode == FUSE_MKDIR ? 2 * ++nodes + 1 : 0);
    return sizeof(struct fuse_entry_out);
  case FUSE_CREATE:
    *(struct fuse_entry_out *)out = entry(2 * ++nodes);
    *(struct fuse_open_out *)(out + sizeof(struct fuse_entry_out)) = (struct fuse_open_out){.open_flags = FOPEN_DIRECT_IO};
    return sizeof(struct fuse_entry_out) + sizeof(struct fuse_open_out);
  case FUSE_GETATTR:
  case FUSE_SETATTR:
    *(struct fuse_attr_out *)out = (struct fuse_attr_out){.attr_valid = 3600, .attr = attr(in->nodeid)};
    return sizeof(struct fuse_attr_out);
  case FUSE_WRITE:
    *(struct fuse_write_out *)out = (struct fuse_write_out){.size = ((struct fuse_write_in *)args)->size};
    return sizeof(struct fuse_write_out);
  case FUSE_FLUSH:
  case FUSE_RELEASE:
    return 0;
  case FUSE_GETXATTR:
    return -ENOTSUP;
  }
  return -ENOSYS;
}

static void *serve_ring(void *cpu) {
  pin((long)cpu);
  struct io_uring_params p = {.flags = IORING_SETUP_SQE128};
  int ring = syscall(SYS_io_uring_setup, 2, &p);
  char *rings = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  struct io_uring_sqe *sqe = mmap(0, 256, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  struct { struct fuse_in_header in; char pad[88], args[128]; __u64 flags, commit; __u32 size, unused[3]; } head = {};
  struct iovec parts[] = {{&head, sizeof head}, {malloc(ROOM), ROOM}};
  for (int command = 1;; command = 2) { // Register, then commit and fetch.
    memset(sqe, 0, 128);
    sqe->opcode = IORING_OP_URING_CMD, sqe->fd = device, sqe->cmd_op = command, sqe->addr = (long)parts, sqe->len = 2;
    memcpy((char *)sqe + 48, (__u64[]){0, head.commit, (long)cpu}, 24);
    ++*(_Atomic unsigned *)(rings + p.sq_off.tail);
    syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0);
    unsigned at = (*(_Atomic unsigned *)(rings + p.cq_off.head))++ & (p.cq_entries - 1);
    int result = ((struct io_uring_cqe *)(rings + p.cq_off.cqes))[at].res;
    if (result < 0) exit(command == 1 && !head.commit);
    int n = answer(&head.in, head.args, parts[1].iov_base);
    head.size = n > 0 ? n : 0;
    *(struct fuse_out_header *)&head = (struct fuse_out_header){16 + head.size, n < 0 ? n : 0, head.in.unique};
  }
}

static struct { struct fuse_out_header head; char body[256]; } offered;
static _Atomic int waiting, program_cpu = -1;

static void *relay(void *unused) {
  sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
  for (int at = -1;; sched_yield()) {
    if (at != program_cpu) pin(at = program_cpu);
    if (!waiting) continue;
    typeof(offered) reply = offered;
    waiting = 0;
    write(device, &reply, reply.head.len);
  }
}

static int processor_of(int thread) {
  char text[1024];
  sprintf(text, "/proc/%d/stat", thread);
  int file = open(text, O_RDONLY), n = read(file, text, sizeof text - 1), field = 2;
  close(file);
  if (n <= 0) return program_cpu;
  char *at = (text[n] = 0, strrchr(text, ')'));
  while (field < 39) field += *at++ == ' ';
  return atoi(at);
}

static void *tick(void *unused) {
  for (;;) usleep(1000);
}

int main(int count, char **args) {
  int pair = !strcmp(args[2], "pair"), relayed = pair || !strcmp(args[2], "relay");
  uring = !strcmp(args[2], "uring");
  work_ns = count > 3 ? 1000 * atol(args[3]) : 0;
  device = open("/dev/fuse", O_RDWR | (pair || uring || !strcmp(args[2], "sleep") ? 0 : O_NONBLOCK));
  char options[99], *request = malloc(ROOM);
  sprintf(options, "fd=%d,rootmode=40000,user_id=0,group_id=0,default_permissions", device);
  if (mount("nothing", args[1], "fuse", MS_NOATIME, options)) return perror("mount"), 1;
  pthread_t thread;
  if (relayed || !strcmp(args[2], "tick")) pthread_create(&thread, 0, relayed ? relay : tick, 0);
  struct fuse_in_header *in = (void *)request;
  for (long served = 0;; served++) {
    while (read(device, request, ROOM) < 0) {
      if (errno == ENODEV) return 0;
      sched_yield();
    }
    if (in->opcode == FUSE_FORGET || in->opcode == FUSE_BATCH_FORGET) continue;
    typeof(offered) reply;
    int n = answer(in, in + 1, reply.body);
    reply.head = (struct fuse_out_header){16 + (n > 0 ? n : 0), n < 0 ? n : 0, in->unique};
    if (relayed && served % 61 == 1 && in->pid) {
      program_cpu = processor_of(in->pid);
      if (pair) pin(program_cpu);
    }
    if (relayed && in->opcode != FUSE_RELEASE && !waiting) offered = reply, waiting = 1;
    else write(device, &reply, reply.head.len);
    for (long cpu = 0; uring && in->opcode == FUSE_INIT && cpu < get_nprocs_conf(); cpu++) pthread_create(&thread, 0, serve_ring, (void *)cpu);
  }
}
