use std::cell::Cell;
use std::future::pending;
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use nearfield_server::{
    Socket, create_runtime, read_clock, sleep_until, spawn_scoped_task, spawn_task,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::yield_now;

fn create_socket_pair() -> (Socket, UnixStream) {
    let (local, remote) = UnixStream::pair().unwrap();
    local.set_nonblocking(true).unwrap();
    (Socket::new(local).unwrap(), remote)
}

async fn hold_forever(_value: Rc<()>) {
    pending().await
}

#[test]
fn no_wakeup_from_another_thread_is_lost() {
    let (sender, mut receiver) = mpsc::channel(1);
    std::thread::spawn(move || (0..20_000_u64).try_for_each(|value| sender.blocking_send(value)));
    let sum = create_runtime().unwrap().block_on(async {
        spawn_scoped_task(async move {
            let mut sum = 0;
            while let Some(value) = receiver.recv().await {
                sum += value;
            }
            sum
        })
        .await
    });
    assert_eq!(sum, (0..20_000).sum::<u64>());
}

#[test]
fn tasks_end_with_their_handle_or_runtime() {
    let (runtime, value) = (create_runtime().unwrap(), Rc::new(()));
    runtime.block_on(async {
        spawn_task(hold_forever(value.clone()));
        let handle = spawn_scoped_task(hold_forever(value.clone()));
        yield_now().await;
        drop(handle);
        yield_now().await;
    });
    assert_eq!(Rc::strong_count(&value), 2);
    drop(runtime);
    assert_eq!(Rc::strong_count(&value), 1);
}

#[test]
fn a_close_that_arrives_with_the_last_bytes_is_seen() {
    create_runtime().unwrap().block_on(async {
        let (mut socket, mut remote) = create_socket_pair();
        remote.write_all(b"last").unwrap();
        drop(remote);
        let mut received = Vec::new();
        socket.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"last");
        assert!(socket.write_all(b"reply").await.is_err());
    });
}

#[test]
fn a_blocked_write_continues() {
    const BYTE_COUNT: usize = 8 << 20;
    let reader = create_runtime().unwrap().block_on(async {
        let (mut socket, mut remote) = create_socket_pair();
        let reader = std::thread::spawn(move || std::io::copy(&mut remote, &mut std::io::sink()));
        socket.write_all(&vec![7; BYTE_COUNT]).await.unwrap();
        reader
    });
    assert_eq!(reader.join().unwrap().unwrap(), BYTE_COUNT as u64);
}

#[test]
fn a_socket_that_is_always_readable_does_not_starve_another() {
    const BYTE_COUNT: usize = 10_000;
    create_runtime().unwrap().block_on(async {
        let (mut busy_socket, mut busy_remote) = create_socket_pair();
        let (mut socket, mut remote) = create_socket_pair();
        busy_remote.write_all(&[0; BYTE_COUNT]).unwrap();
        let read_count = Rc::new(Cell::new(0));
        let counter = read_count.clone();
        spawn_task(async move {
            while busy_socket.read_u8().await.is_ok() {
                if counter.replace(counter.get() + 1) == 0 {
                    remote.write_all(&[1]).unwrap();
                }
            }
        });
        assert_eq!(socket.read_u8().await.unwrap(), 1);
        assert!(read_count.get() < BYTE_COUNT / 10);
    });
}

#[test]
fn timers_expire_in_order_and_never_early() {
    create_runtime().unwrap().block_on(async {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let start = read_clock() + Duration::from_secs(1);
        let mut handles = Vec::from([30, 5, 20, 10].map(|delay_ms| {
            let (sender, deadline) = (sender.clone(), start + Duration::from_millis(delay_ms));
            spawn_scoped_task(async move {
                sleep_until(deadline).await;
                sender.send((delay_ms, read_clock() >= deadline)).unwrap();
            })
        }));
        yield_now().await;
        drop(handles.remove(1));
        for delay_ms in [10, 20, 30] {
            assert_eq!(receiver.recv().await, Some((delay_ms, true)));
        }
    });
}

/// Pauses the event loop just after it has polled its sockets, and sends input meanwhile.
struct PausingWaker(UnixStream);

impl Wake for PausingWaker {
    fn wake(self: Arc<Self>) {
        (&self.0).write_all(&[1]).unwrap();
        std::thread::sleep(Duration::from_millis(600));
    }
}

#[test]
fn input_of_a_pause_between_the_poll_and_the_timers_precedes_the_timeout() {
    create_runtime().unwrap().block_on(async {
        let (mut socket, remote) = create_socket_pair();
        let (mut trigger_socket, mut trigger_remote) = create_socket_pair();
        let waker = Waker::from(Arc::new(PausingWaker(remote)));
        let read = pin!(trigger_socket.read_u8());
        assert!(read.poll(&mut Context::from_waker(&waker)).is_pending());
        trigger_remote.write_all(&[1]).unwrap();
        tokio::select! {
            biased;
            byte = socket.read_u8() => assert_eq!(byte.unwrap(), 1),
            () = sleep_until(read_clock() + Duration::from_millis(500)) => {
                panic!("the timeout preceded the input")
            }
        }
    });
}
