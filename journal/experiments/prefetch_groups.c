// Measures the time per dependent read of a random cache line after prefetching a group of lines.
// Build and run: cc -O2 prefetch_groups.c && ./a.out
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

enum { TABLE_BYTES = 128 << 20, READ_COUNT = 409600, MAX_GROUP_LENGTH = 1024 };

static volatile long last_value;

static double get_cpu_nanoseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e9 + time.tv_nsec;
}

static double measure_reads(const char *table, int group_length) {
    static uint64_t random_state = 1;
    uint32_t offsets[MAX_GROUP_LENGTH];
    long value = 0;
    double start_time = get_cpu_nanoseconds();
    for (int round = 0; round < READ_COUNT / group_length; round++) {
        for (int index = 0; index < group_length; index++) {
            random_state = random_state * 6364136223846793005ull + 1442695040888963407ull + value;
            offsets[index] = (random_state >> 37) & ~63;
        }
        for (int index = 0; index < group_length; index++) __builtin_prefetch(table + offsets[index]);
        for (int index = 0; index < group_length; index++) value = table[offsets[index] + value];
    }
    last_value = value;
    return (get_cpu_nanoseconds() - start_time) / READ_COUNT;
}

int main(void) {
    for (int uses_huge_pages = 0; uses_huge_pages < 2; uses_huge_pages++) {
        char *table = mmap(0, TABLE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (table == MAP_FAILED) return 1;
        madvise(table, TABLE_BYTES, uses_huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
        memset(table, 0, TABLE_BYTES);
        for (int length = 1; length <= MAX_GROUP_LENGTH; length *= 4)
            printf("huge pages %d, group of %4d: %.0f ns\n", uses_huge_pages, length, measure_reads(table, length));
    }
}
