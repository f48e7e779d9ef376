// The header compiles as C++11, and its functions link, with smart pointers and lambdas.
#include <nearfield.h>

#include <cstdlib>
#include <future>
#include <memory>
#include <string>

int main() {
    nearfield_client *pointer = nullptr;
    if (nearfield_client_from_data_directory(std::getenv("TEST_DATA_DIRECTORY"), &pointer)) {
        return 1;
    }
    std::promise<std::string> content;
    std::unique_ptr<nearfield_client, decltype(&nearfield_client_free)> client(
        pointer, nearfield_client_free);
    nearfield_request request = {};
    request.function = "/test/echo";
    request.params = R"({"language": "C++"})";
    request.context = &content;
    auto on_reply = [](void *context, nearfield_reply *reply, nearfield_error *error) {
        static_cast<std::promise<std::string> *>(context)->set_value(reply ? reply->content : "");
        nearfield_reply_free(reply);
        nearfield_error_free(error);
    };
    if (nearfield_start(client.get(), NEARFIELD_METHOD_CALL, &request, on_reply, nullptr)) {
        return 1;
    }
    return content.get_future().get() == "{\"language\":\"C++\"}\n" ? 0 : 1;
}
