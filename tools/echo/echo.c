#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <linux/io_uring.h>
// modes: 0 recv+send; 1 sends in a ring; 2 both in a ring; 3 multishot receives and no epoll
static const char R[]="$3\r\nxxx\r\n"; static char buf[4096][256];
int ring; unsigned *sqt,*sqa,*cqh,*cqt,sm,cm,n; struct io_uring_sqe*sq; struct io_uring_cqe*cq;
struct io_uring_sqe*get(){unsigned t=*sqt,i=t&sm;memset(&sq[i],0,64);sqa[i]=i;__atomic_store_n(sqt,t+1,__ATOMIC_RELEASE);n++;return &sq[i];}
void enter(int w){if(syscall(426,ring,n,w,IORING_ENTER_GETEVENTS,0,0)<0)perror("enter");n=0;}
void snd(int fd){struct io_uring_sqe*s=get();s->opcode=IORING_OP_SEND;s->fd=fd;s->addr=(long)R;s->len=9;s->msg_flags=MSG_DONTWAIT|MSG_NOSIGNAL;s->flags=IOSQE_CQE_SKIP_SUCCESS;s->user_data=0;}
void arm(int fd){struct io_uring_sqe*s=get();s->opcode=IORING_OP_RECV;s->fd=fd;s->ioprio=IORING_RECV_MULTISHOT;s->flags=IOSQE_BUFFER_SELECT;s->user_data=fd;}
int main(int c,char**v){int mode=atoi(v[1]),one=1,l=socket(AF_INET,SOCK_STREAM|SOCK_NONBLOCK,0);
 setsockopt(l,SOL_SOCKET,SO_REUSEADDR,&one,4);setsockopt(l,IPPROTO_TCP,TCP_NODELAY,&one,4);
 struct sockaddr_in a={AF_INET,htons(atoi(v[2])),{htonl(0x7f000001)}};bind(l,(void*)&a,sizeof a);listen(l,8192);
 if(mode){struct io_uring_params p={0};if(mode==3)p.flags=IORING_SETUP_SINGLE_ISSUER|IORING_SETUP_DEFER_TASKRUN;ring=syscall(425,8192,&p);if(ring<0){perror("io_uring_setup");return 1;}
  char*m=mmap(0,p.cq_off.cqes+p.cq_entries*16+p.sq_entries*4+4096,3,MAP_SHARED,ring,0);sq=mmap(0,p.sq_entries*64,3,MAP_SHARED,ring,IORING_OFF_SQES);
  sqt=(void*)m+p.sq_off.tail;sqa=(void*)m+p.sq_off.array;sm=p.sq_entries-1;cqh=(void*)m+p.cq_off.head;cqt=(void*)m+p.cq_off.tail;cm=p.cq_entries-1;cq=(void*)m+p.cq_off.cqes;}
 if(mode==3){struct io_uring_buf_ring*br=mmap(0,4096*16,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);struct io_uring_buf_reg r={(long)br,4096,0};if(syscall(427,ring,IORING_REGISTER_PBUF_RING,&r,1)<0){perror("pbuf");return 1;}
  unsigned short t=0;
  #define GIVE(i) {struct io_uring_buf*b=&br->bufs[t&4095];b->addr=(long)buf[i];b->len=256;b->bid=i;__atomic_store_n(&br->tail,++t,__ATOMIC_RELEASE);}
  for(int i=0;i<4096;i++)GIVE(i);
  struct io_uring_sqe*s=get();s->opcode=IORING_OP_ACCEPT;s->fd=l;s->ioprio=IORING_ACCEPT_MULTISHOT;s->user_data=l;
  for(;;){enter(1);unsigned h=*cqh;for(int k=0;k<256&&h!=__atomic_load_n(cqt,__ATOMIC_ACQUIRE);h++,k++){struct io_uring_cqe*e=&cq[h&cm];int fd=e->user_data;
    if(fd==l)arm(e->res);else if(fd&&e->res>0){snd(fd);GIVE(e->flags>>16);if(!(e->flags&IORING_CQE_F_MORE))arm(fd);}else if(fd&&e->res==-105)arm(fd);else if(fd)close(fd);}*cqh=h;}}
 int ep=epoll_create1(0);struct epoll_event e={EPOLLIN,{.fd=l}},ev[256];epoll_ctl(ep,EPOLL_CTL_ADD,l,&e);
 for(;;){int k=epoll_wait(ep,ev,256,-1);
  for(int i=0;i<k;i++){int fd=ev[i].data.fd;
   if(fd==l){while((fd=accept4(l,0,0,SOCK_NONBLOCK))>0){e.events=EPOLLIN|EPOLLET;e.data.fd=fd;epoll_ctl(ep,EPOLL_CTL_ADD,fd,&e);}continue;}
   if(mode==2){struct io_uring_sqe*s=get();s->opcode=IORING_OP_RECV;s->fd=fd;s->addr=(long)buf[i];s->len=256;s->msg_flags=MSG_DONTWAIT;s->user_data=fd;continue;}
   if(recv(fd,buf[0],256,0)<=0)close(fd);else if(mode)snd(fd);else send(fd,R,9,MSG_NOSIGNAL);}
  if(mode==2&&n){enter(0);for(unsigned h=*cqh;h!=*cqt;*cqh=++h){struct io_uring_cqe*e=&cq[h&cm];if(e->user_data&&e->res>0)snd(e->user_data);else if(e->user_data&&e->res!=-11)close(e->user_data);}}
  if(n){enter(0);*cqh=*cqt;}}}
