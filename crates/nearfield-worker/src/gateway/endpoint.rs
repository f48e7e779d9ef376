//! The listeners of one function process.

use std::cell::{Cell, RefCell};
use std::ffi::OsString;
use std::io;
use std::rc::{Rc, Weak};

use nearfield_transport::{BoxedStream, LoopbackListener, Task, spawn_scoped_task};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::session::{NDN_LISTENER_COUNT, Session};
use crate::gateway::{Gateway, http, ndn};

/// Dropping it closes the listeners and their connections.
pub struct Endpoint {
    session: Rc<Session>,
    http_listener: Rc<LoopbackListener>,
    variables: Vec<(&'static str, OsString)>,
    _tasks: Vec<Task<()>>,
}

impl Endpoint {
    pub fn open(gateway: &Rc<Gateway>) -> io::Result<Self> {
        let session = Rc::new(Session {
            gateway: gateway.clone(),
            token: hex::encode(rand::random::<[u8; 32]>()),
            run: RefCell::default(),
            run_ends: watch::Sender::default(),
            forbidden_call: Cell::default(),
            listener_edges: RefCell::default(),
            stock_replies: RefCell::default(),
            latest_version: RefCell::default(),
            has_concurrent_calls: Cell::default(),
        });
        let (mut tasks, mut ndn_addresses) = (Vec::new(), Vec::new());
        for edge_index in 0..NDN_LISTENER_COUNT {
            let (listener, session) = (Rc::new(LoopbackListener::bind()?), session.clone());
            ndn_addresses.push(listener.get_address()?.to_string());
            let relay = move |stream| ndn::relay_connection(session.clone(), stream, edge_index);
            tasks.push(spawn_scoped_task(accept_connections(listener, relay)));
        }
        let (listener, http_session) = (Rc::new(LoopbackListener::bind()?), session.clone());
        let mut variables = vec![
            ("NEARFIELD_EDGES", ndn_addresses.join(",").into()),
            (
                "NEARFIELD_HTTP_EDGES",
                listener.get_address()?.to_string().into(),
            ),
        ];
        let relay = move |stream| http::relay_connection(http_session.clone(), stream);
        tasks.push(spawn_scoped_task(accept_connections(
            listener.clone(),
            relay,
        )));
        if let Some((_, authority_path)) = &gateway.tls {
            variables.push(("NEARFIELD_CA_FILE", authority_path.into()));
            variables.push(("NEARFIELD_TOKEN", session.token.clone().into()));
        }
        Ok(Self {
            session,
            http_listener: listener,
            variables,
            _tasks: tasks,
        })
    }

    /// Returns the environment variables that direct the process's calls here.
    pub fn get_variables(&self) -> &[(&'static str, OsString)] {
        &self.variables
    }

    /// Returns whether the run of `execution_id` could take an earlier run's reply for its own.
    pub fn may_have_stale_reply(&self, execution_id: u64) -> bool {
        let session = &self.session;
        let is_new_binding = || {
            (session.gateway.runs.borrow().get(&execution_id))
                .is_some_and(|run| run.version != *session.latest_version.borrow())
        };
        let connections = session.stock_replies.borrow();
        connections.iter().filter_map(Weak::upgrade).any(|replies| {
            replies.may_have_stale_reply(session.has_concurrent_calls.get(), is_new_binding())
        })
    }

    /// Attributes the process's calls to the run of `execution_id`, until that run ends.
    pub fn set_execution(&self, execution_id: u64) {
        let runs = self.session.gateway.runs.borrow();
        let run = runs
            .get(&execution_id)
            .inspect(|run| run.record_start(&self.http_listener));
        if let Some((run, failure)) = run.zip(self.session.forbidden_call.take()) {
            run.record_early_call(&failure);
        }
        (self.session.run).replace(run.map(Rc::downgrade).unwrap_or_default());
    }
}

impl Drop for Endpoint {
    /// A program's listener closes before its run ends.
    fn drop(&mut self) {
        if let Some(run) = self.session.run.borrow().upgrade()
            && run.calls.has_unaccepted_connection()
        {
            run.expect_call();
        }
    }
}

async fn accept_connections<F>(listener: Rc<LoopbackListener>, relay: impl Fn(BoxedStream) -> F)
where
    F: Future<Output = io::Result<()>> + 'static,
{
    let mut connections = JoinSet::new();
    loop {
        let connection = relay(listener.accept().await);
        connections.spawn_local(async {
            if let Err(error) = connection.await {
                tracing::debug!(%error, "a function's connection has ended");
            }
        });
        while connections.try_join_next().is_some() {}
    }
}
