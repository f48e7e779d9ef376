/* The C caller of compare.py, which describes its input and output. With --wrap it copies no image.
 */
#include <nearfield.h>

#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { TAIL_SIZE = 8 };

static void check_error(const nearfield_error *error) {
    if (error) {
        fprintf(stderr, "%s: %s\n", error->code_name, error->message);
        exit(1);
    }
}

static long read_clock_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void post_semaphore(void *semaphore) {
    sem_post(semaphore);
}

int main(int argument_count, char **arguments) {
    static char image[64 << 20];
    bool is_wrapped = strcmp(arguments[1], "--wrap") == 0;
    sem_t release;
    sem_init(&release, 0, 0);
    nearfield_client *client;
    check_error(nearfield_client_from_data_directory(arguments[argument_count - 1], &client));
    size_t size;
    char tail[TAIL_SIZE + 1], params[100];
    while (scanf("%zu %8s", &size, tail) == 2) {
        memset(image, 0, size);
        memcpy(image + size - TAIL_SIZE, tail, TAIL_SIZE);

        long start_time = read_clock_us();
        nearfield_blob *blob;
        nearfield_reply *reply;
        check_error(is_wrapped ? nearfield_blob_wrap(image, size, post_semaphore, &release, &blob)
                               : nearfield_blob_new(image, size, &blob));
        snprintf(params, sizeof params, "{\"image\": \"%s\"}", blob->sha256);
        nearfield_request request = {
            .function = "/test/inspect-blob", .params = params, .blobs = &blob, .blob_count = 1};
        check_error(nearfield_call(client, &request, &reply));
        nearfield_blob_free(blob);
        printf("%ld %s\n", read_clock_us() - start_time, reply->content);
        fflush(stdout);
        nearfield_reply_free(reply);
        if (is_wrapped) {
            sem_wait(&release);
        }
    }
    nearfield_client_free(client);
    return 0;
}
