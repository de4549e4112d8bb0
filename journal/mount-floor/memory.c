// A file system that keeps names and small files in memory and checks nothing: the floor for work that reads.
//
//   cc -O2 memory.c -o memory && sudo ./memory DIR poll,OPTION,...
//
// It asks the kernel for what Vouch does, unless an option says otherwise:
// sleep      blocks in read              noflush    no FLUSH for writers
// noopen     declines OPEN               noxattr    declines extended attributes
// negative   absent names are cached     writeback  the write-back cache
// noperm     no default_permissions      noplus     READDIRPLUS is declined
// late=N     spins for N microseconds before each answer
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { ROOM = (1 << 20) + 4096, KEPT = 32 << 20, NODES = 1 << 21, BUCKETS = 1 << 20 };
static struct node { char *name, *data; long parent, next, first, sibling, size, room, mtime, mode; } *nodes;
static long count = 2, buckets[BUCKETS], asked[64], largest[64];
static const char *options;
static int noflush, noopen, noxattr, negative, writeback;

static long *bucket(long parent, const char *name) {
  unsigned long h = parent;
  while (*name) h = h * 1099511628211 + *name++;
  return &buckets[h % BUCKETS];
}

static long *find(long parent, const char *name) {
  long *at = bucket(parent, name);
  while (*at && (nodes[*at].parent != parent || strcmp(nodes[*at].name, name))) at = &nodes[*at].next;
  return at;
}

static long take(long parent, const char *name) {
  long *at = find(parent, name), n = *at;
  if (n) *at = nodes[n].next, nodes[n].parent = 0;
  return n;
}

// A directory lists the names that it has ever had, and skips those that have left.
static struct listed { long node, next; char *name; } *listed;
static long listings = 1;

static long put(long n, long parent, const char *name) {
  long *at = bucket(parent, name);
  nodes[n].name = strdup(name), nodes[n].parent = parent, nodes[n].next = *at, *at = n;
  listed[listings] = (struct listed){n, nodes[parent].first, nodes[n].name}, nodes[parent].first = listings++;
  return n;
}

static struct fuse_attr attr(long n) { return (struct fuse_attr){.ino = n, .nlink = 1, .mode = nodes[n].mode, .size = nodes[n].size, .mtime = nodes[n].mtime, .blksize = 128 << 10}; }

static struct fuse_entry_out entry(long n) { return (struct fuse_entry_out){.nodeid = n, .entry_valid = 3600, .attr_valid = 3600, .attr = attr(n)}; }

static struct fuse_open_out opened(int flags) {
  int writes = (flags & O_ACCMODE) != O_RDONLY;
  return (struct fuse_open_out){.open_flags = FOPEN_KEEP_CACHE | (!writes || noflush ? FOPEN_NOFLUSH : 0) | ((flags & O_ACCMODE) == O_WRONLY && !writeback ? FOPEN_DIRECT_IO : 0)};
}

#define GIVE(type, ...) return *(type *)out = __VA_ARGS__, sizeof(type)

static int answer(struct fuse_in_header *in, void *args, void *out) {
  struct node *n = &nodes[in->nodeid];
  long found, size = 0;
  switch (in->opcode) {
  case FUSE_INIT: {
    struct fuse_init_in *init = args;
    fprintf(stderr, "protocol 7.%u, flags %#lx\n", init->minor, (long)init->flags2 << 32 | init->flags);
    GIVE(struct fuse_init_out, (struct fuse_init_out){.major = 7, .minor = 38, .max_write = 1 << 20, .max_pages = 1024, .max_readahead = init->max_readahead, .max_background = 1024,
      .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES | FUSE_ASYNC_READ | FUSE_ATOMIC_O_TRUNC | FUSE_HANDLE_KILLPRIV_V2 | FUSE_PARALLEL_DIROPS | FUSE_EXPLICIT_INVAL_DATA |
               (strstr(options, "noplus") ? 0 : FUSE_DO_READDIRPLUS) | (writeback ? FUSE_WRITEBACK_CACHE : 0)});
  }
  case FUSE_LOOKUP:
    if (!(found = *find(in->nodeid, args)) && !negative) return -ENOENT;
    GIVE(struct fuse_entry_out, entry(found));
  case FUSE_MKDIR:
    nodes[count].mode = 040755;
    GIVE(struct fuse_entry_out, entry(put(count++, in->nodeid, args + sizeof(struct fuse_mkdir_in))));
  case FUSE_CREATE:
    nodes[count].mode = ((struct fuse_create_in *)args)->mode;
    *(struct fuse_entry_out *)out = entry(put(count++, in->nodeid, args + sizeof(struct fuse_create_in)));
    *(struct fuse_open_out *)(out + sizeof(struct fuse_entry_out)) = opened(((struct fuse_create_in *)args)->flags);
    return sizeof(struct fuse_entry_out) + sizeof(struct fuse_open_out);
  case FUSE_OPEN:
    if (noopen) return -ENOSYS;
    if (((struct fuse_open_in *)args)->flags & O_TRUNC) n->size = 0;
    GIVE(struct fuse_open_out, opened(((struct fuse_open_in *)args)->flags));
  case FUSE_SETATTR: {
    struct fuse_setattr_in *set = args;
    if (set->valid & FATTR_SIZE) n->size = set->size;
    if (set->valid & FATTR_MTIME) n->mtime = set->mtime;
    if (set->valid & FATTR_MODE) n->mode = set->mode;
  } // Fall through.
  case FUSE_GETATTR:
    GIVE(struct fuse_attr_out, (struct fuse_attr_out){.attr_valid = 3600, .attr = attr(in->nodeid)});
  case FUSE_WRITE: {
    struct fuse_write_in *w = args;
    long end = w->offset + w->size;
    if (end <= KEPT && end > n->room) n->data = realloc(n->data, n->room = w->offset ? KEPT : end);
    if (end <= KEPT) memcpy(n->data + w->offset, w + 1, w->size);
    if (end > n->size) n->size = end;
    GIVE(struct fuse_write_out, (struct fuse_write_out){.size = w->size});
  }
  case FUSE_READ: {
    struct fuse_read_in *r = args;
    size = n->size - (long)r->offset < r->size ? n->size - (long)r->offset : r->size;
    if (size > 0 && r->offset + size <= n->room) memcpy(out, n->data + r->offset, size);
    return size > 0 ? size : 0;
  }
  case FUSE_READDIR:
  case FUSE_READDIRPLUS: {
    struct fuse_read_in *r = args;
    long head = in->opcode == FUSE_READDIRPLUS ? sizeof(struct fuse_entry_out) : 0;
    for (long at = r->offset ? listed[r->offset].next : n->first; at; at = listed[at].next) {
      struct node *child = &nodes[listed[at].node];
      long length = strlen(listed[at].name), whole = head + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + length);
      if (child->parent != in->nodeid || child->name != listed[at].name) continue;
      if (size + whole > r->size) break;
      if (head) *(struct fuse_entry_out *)(out + size) = entry(listed[at].node);
      *(struct fuse_dirent *)(out + size + head) = (struct fuse_dirent){listed[at].node, at, length, child->mode >> 12};
      memcpy(out + size + head + FUSE_NAME_OFFSET, listed[at].name, length), size += whole;
    }
    return size;
  }
  case FUSE_RENAME: {
    char *from = args + sizeof(struct fuse_rename_in), *to = from + strlen(from) + 1;
    take(((struct fuse_rename_in *)args)->newdir, to);
    return put(take(in->nodeid, from), ((struct fuse_rename_in *)args)->newdir, to), 0;
  }
  case FUSE_UNLINK:
  case FUSE_RMDIR:
    return take(in->nodeid, args) ? 0 : -ENOENT;
  case FUSE_FLUSH:
    return noflush ? -ENOSYS : 0;
  case FUSE_RELEASE:
  case FUSE_FSYNC:
    return 0;
  case FUSE_LINK:
  case FUSE_SYMLINK:
    return -EPERM;
  case FUSE_GETXATTR:
  case FUSE_SETXATTR:
    return noxattr ? -ENOSYS : -ENOTSUP;
  }
  return -ENOSYS;
}

static long now(void) {
  struct timespec t;
  return clock_gettime(CLOCK_MONOTONIC, &t), t.tv_sec * 1000000000 + t.tv_nsec;
}

int main(int argc, char **args) {
  options = args[2], nodes = calloc(NODES, sizeof *nodes), listed = calloc(NODES, sizeof *listed), nodes[1].mode = 040755;
  noflush = !!strstr(options, "noflush"), noopen = !!strstr(options, "noopen"), noxattr = !!strstr(options, "noxattr");
  negative = !!strstr(options, "negative"), writeback = !!strstr(options, "writeback");
  long late = strstr(options, "late=") ? 1000 * atol(strstr(options, "late=") + 5) : 0;
  int device = open("/dev/fuse", O_RDWR | (strstr(options, "sleep") ? 0 : O_NONBLOCK));
  char flags[99], *request = malloc(ROOM);
  struct fuse_out_header *reply = malloc(4 * ROOM);
  sprintf(flags, "fd=%d,rootmode=40000,user_id=0,group_id=0%s", device, strstr(options, "noperm") ? "" : ",default_permissions");
  if (mount("memory", args[1], "fuse", MS_NOATIME, flags)) return perror("mount"), 1;
  for (struct fuse_in_header *in = (void *)request;;) {
    long length;
    while ((length = read(device, request, ROOM)) < 0 && errno != ENODEV) sched_yield();
    if (length < 0) break;
    if (asked[in->opcode & 63]++, in->opcode == FUSE_FORGET || in->opcode == FUSE_BATCH_FORGET || in->opcode == FUSE_INTERRUPT) continue;
    int n = answer(in, in + 1, reply + 1);
    if ((n > length ? n : length) > largest[in->opcode & 63]) largest[in->opcode & 63] = n > length ? n : length;
    for (long until = late ? now() + late : 0; until && now() < until;) continue;
    *reply = (struct fuse_out_header){16 + (n > 0 ? n : 0), n < 0 ? n : 0, in->unique};
    if (write(device, reply, reply->len) < 0 && errno == ENODEV) break;
  }
  for (int op = 0; op < 64; op++)
    if (asked[op]) fprintf(stderr, "opcode %d: %ld, of up to %ld bytes\n", op, asked[op], largest[op]);
}
