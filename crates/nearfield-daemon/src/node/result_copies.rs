//! Runs both ends of the engine's bulk copies of results, each on a thread with its own connection.

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use nearfield_replication::{
    CopyError, ImportError, ResultCopy, ResultExport, ResultSnapshot, ResultSource,
};
use nearfield_store::DiskStorage;
use nearfield_transport::{BulkConnection, BulkPacing, BulkStream, Reactor, spawn_task};
use tokio::sync::Semaphore;

use super::driver::{Driver, exit_process, update_executor};
use crate::process::NodeContext;

/// Further peers wait for their turn.
const MAX_CONCURRENT_EXPORTS: usize = 16;

pub(crate) struct ResultCopies {
    context: Rc<NodeContext>,
    pacing: Arc<BulkPacing>,
    export_permits: Semaphore,
}

impl ResultCopies {
    pub fn new(context: Rc<NodeContext>) -> Rc<Self> {
        Rc::new(Self {
            pacing: BulkPacing::new(context.config.compute.repair_bytes_per_second).into(),
            export_permits: Semaphore::new(MAX_CONCURRENT_EXPORTS),
            context,
        })
    }

    pub fn start_copy(self: &Rc<Self>, reactor: Reactor<Driver>, copy: ResultCopy<DiskStorage>) {
        let copies = self.clone();
        spawn_task(async move {
            let id = copy.id;
            let (name, address) = reactor.inspect(|driver| {
                let map = (driver.node.get_agent().get_map()).expect("an engine has a map");
                (
                    map[copy.source].name.clone(),
                    map[copy.source].address.clone(),
                )
            });
            let run = async {
                let connection = copies.context.local.connect_bulk(&name, &address).await?;
                let work = |stream| copy.run(&mut RemoteExport(stream));
                (connection.run_on_thread(copies.pacing.clone(), work)).await?
            };
            let result = run.await;
            update_executor(&reactor, |executor, now, _| {
                executor.get_engine_mut().handle_copy_end(now, id, result)
            });
        });
    }

    pub async fn serve_export(&self, reactor: &Reactor<Driver>, connection: BulkConnection) {
        let _permit = self.export_permits.acquire().await;
        let Some(export) = reactor.with(|driver, _, _| {
            Some((driver.node.get_executor_mut()?.get_engine_mut()).export_results())
        }) else {
            return;
        };
        let work = |stream| answer_requests(export, stream);
        let result = connection.run_on_thread(self.pacing.clone(), work).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => {}
            Err(CopyError::Import(ImportError::Storage(error))) => {
                exit_process(&error.into(), &self.context.directory)
            }
            Err(error) => tracing::info!(%error, "an export of results has failed"),
        }
    }
}

struct RemoteExport(BulkStream);

impl ResultSource for RemoteExport {
    fn send_request(&mut self, request: &[u8]) -> Result<(), CopyError> {
        Ok(self.0.send_frame(request)?)
    }

    fn receive_frame(&mut self) -> Result<Bytes, CopyError> {
        Ok(self.0.receive_frame()?)
    }
}

/// Returns once the peer has closed `stream`.
fn answer_requests(
    mut export: ResultExport<impl ResultSnapshot>,
    mut stream: BulkStream,
) -> Result<(), CopyError> {
    loop {
        match stream.receive_frame() {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
            request => export.send_request(&request?)?,
        }
        loop {
            let frame = export.receive_frame()?;
            stream.send_frame(&frame)?;
            if frame.is_empty() {
                break;
            }
        }
    }
}
