//! `nearfield_client`, and the functions that send requests through it.

use std::collections::HashMap;
use std::ffi::{c_char, c_int};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{process, ptr};

use futures_util::future::{AbortHandle, abortable};
use nearfield_client::{Client, ClientConfig, ClientSettings, Method};

use crate::arguments::{
    read_optional_path, read_optional_text, read_text, require_argument, write_output,
};
use crate::callback_thread::CallbackThread;
use crate::error::{Error, ErrorObject, convert_outcome};
use crate::executor::block_on;
use crate::reply::{ReplyObject, nearfield_reply_free};
use crate::request::{CallbackContext, RequestFields};

type ReplyCallback = extern "C" fn(CallbackContext, *mut ReplyObject, *mut ErrorObject);

#[repr(C)]
pub struct ClientOptions {
    edges: *const c_char,
    ca_file: *const c_char,
    token: *const c_char,
    silence_timeout_ms: u32,
}

/// C holds one count of an `Arc` of it. Each started request holds another, so that its callbacks
/// may use the client during and after `nearfield_client_free`.
pub struct ClientObject {
    client: Client,
    process_id: u32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_closed: bool,
    /// The first `nearfield_start` creates it.
    callback_thread: Option<CallbackThread>,
    last_request_id: u64,
    abort_handles: HashMap<u64, AbortHandle>,
}

impl ClientObject {
    fn create_pointer(config: ClientConfig) -> Result<*mut Self, Error> {
        let client = Arc::new(Self {
            client: Client::new(config)?,
            process_id: process::id(),
            state: Mutex::default(),
        });
        Ok(Arc::into_raw(client).cast_mut())
    }

    /// Fails in a forked child, which has none of the client's threads and may inherit held locks.
    unsafe fn from_pointer(pointer: *const Self) -> Result<Arc<Self>, Error> {
        // SAFETY: `pointer` is null or comes from `create_pointer`, and is live.
        unsafe {
            if require_argument("client", pointer.as_ref())?.process_id != process::id() {
                return Err(Error::Closed(
                    "the client was created before fork; create another",
                ));
            }
            Arc::increment_strong_count(pointer);
            Ok(Arc::from_raw(pointer))
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn lock_open_state(&self) -> Result<MutexGuard<'_, State>, Error> {
        let state = Some(self.lock_state()).filter(|state| !state.is_closed);
        state.ok_or(Error::Closed("the client is closed"))
    }
}

fn convert_method(method: c_int) -> Result<Method, Error> {
    match method {
        0 => Ok(Method::Call),
        1 => Ok(Method::Submit),
        2 => Ok(Method::Lookup),
        3 => Ok(Method::Cancel),
        _ => Err(Error::InvalidArgument(format!(
            "method is {method}, which is no nearfield_method"
        ))),
    }
}

unsafe fn load_config(options: &ClientOptions) -> Result<ClientConfig, Error> {
    // SAFETY: the fields are as the header describes them.
    let settings = unsafe {
        let edges = read_text("edges", options.edges)?.split(',');
        ClientSettings {
            edges: edges.map(|edge| edge.trim().into()).collect(),
            ca_file: read_optional_path(options.ca_file).map(Into::into),
            token: read_optional_text("token", options.token)?.map(Into::into),
        }
    };
    let mut config = settings.load_config()?;
    if options.silence_timeout_ms > 0 {
        config.silence_timeout = Duration::from_millis(options.silence_timeout_ms.into());
    }
    Ok(config)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_client_new(
    options: Option<&ClientOptions>,
    client: *mut *mut ClientObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe {
        write_output("client", client, || {
            ClientObject::create_pointer(load_config(require_argument("options", options)?)?)
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_client_from_data_directory(
    data_directory: *const c_char,
    client: *mut *mut ClientObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe {
        write_output("client", client, || {
            let path = require_argument("data_directory", read_optional_path(data_directory))?;
            ClientObject::create_pointer(ClientSettings::from_data_directory(path)?.load_config()?)
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_client_from_environment(
    client: *mut *mut ClientObject,
) -> *mut ErrorObject {
    let create =
        || ClientObject::create_pointer(ClientSettings::from_environment()?.load_config()?);
    // SAFETY: the header's contract.
    unsafe { write_output("client", client, create) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_client_free(pointer: *mut ClientObject) {
    // SAFETY: the header's contract.
    let Ok(client) = (unsafe { ClientObject::from_pointer(pointer) }) else {
        return;
    };
    // SAFETY: the caller gives up the count of `create_pointer`.
    unsafe { Arc::decrement_strong_count(pointer) };
    let callback_thread = {
        let mut state = client.lock_state();
        state.is_closed = true;
        state.callback_thread.take()
    };
    if let Some(callback_thread) = callback_thread {
        callback_thread.finish_tasks();
    }
}

unsafe fn wait_for_reply(
    client: *const ClientObject,
    method: Method,
    request: Option<&RequestFields>,
    reply: *mut *mut ReplyObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe {
        write_output("reply", reply, || {
            let client = ClientObject::from_pointer(client)?;
            drop(client.lock_open_state()?);
            let request = require_argument("request", request)?.build_request()?;
            block_on(request.send(&client.client, method))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_call(
    client: *const ClientObject,
    request: Option<&RequestFields>,
    reply: *mut *mut ReplyObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe { wait_for_reply(client, Method::Call, request, reply) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_submit(
    client: *const ClientObject,
    request: Option<&RequestFields>,
    reply: *mut *mut ReplyObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe { wait_for_reply(client, Method::Submit, request, reply) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_lookup(
    client: *const ClientObject,
    request: Option<&RequestFields>,
    reply: *mut *mut ReplyObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe { wait_for_reply(client, Method::Lookup, request, reply) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_cancel(
    client: *const ClientObject,
    request: Option<&RequestFields>,
) -> *mut ErrorObject {
    let mut reply = ptr::null_mut();
    // SAFETY: the header's contract, and `reply` stays null or receives a new reply.
    unsafe {
        let error = wait_for_reply(client, Method::Cancel, request, &raw mut reply);
        nearfield_reply_free(reply);
        error
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_start(
    client: *const ClientObject,
    method: c_int,
    request: *const RequestFields,
    on_reply: Option<ReplyCallback>,
    request_id: *mut u64,
) -> *mut ErrorObject {
    let write_request_id = |id| {
        if !request_id.is_null() {
            // SAFETY: the header's contract.
            unsafe { request_id.write(id) };
        }
    };
    write_request_id(0);
    let start_request = || {
        // SAFETY: the header's contract.
        let (client, request) = unsafe {
            let client = ClientObject::from_pointer(client)?;
            (
                client,
                require_argument("request", request.as_ref())?.build_request()?,
            )
        };
        let (method, on_reply) = (
            convert_method(method)?,
            require_argument("on_reply", on_reply)?,
        );
        let state = &mut *client.lock_open_state()?;
        let callback_thread = match &mut state.callback_thread {
            Some(thread) => thread,
            empty => empty.insert(CallbackThread::start()?),
        };
        let context = request.context;
        let (reply, abort_handle) = abortable(request.send(&client.client, method));
        state.last_request_id += 1;
        let id = state.last_request_id;
        state.abort_handles.insert(id, abort_handle);
        write_request_id(id);
        let client = client.clone();
        callback_thread.spawn_task(Box::pin(async move {
            let outcome = reply.await.unwrap_or(Err(Error::Abandoned));
            client.lock_state().abort_handles.remove(&id);
            match outcome {
                Ok(reply) => on_reply(context, reply, ptr::null_mut()),
                Err(error) => on_reply(context, ptr::null_mut(), error.into_pointer()),
            }
        }));
        Ok(())
    };
    convert_outcome(start_request())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_abandon(
    client: *const ClientObject,
    request_id: u64,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    let client = unsafe { ClientObject::from_pointer(client) };
    convert_outcome(client.map(|client| {
        if let Some(abort_handle) = client.lock_state().abort_handles.get(&request_id) {
            abort_handle.abort();
        }
    }))
}
